# HANG-25: nothing bounds the use of a full shard's reserve

Open, and not reproduced. Developers derived it from the design ([full disks](full-disks.md)): each new client adds a reply
record, whatever the free space.

One seed of `sim` ran a sole replica with a disk of 4 MiB and the `tiny` store. 30,000 clients sent creates and attributes of
2,000 bytes for 6 s, and then 2,000 creates and setattrs per second for 20 s. No operation timed out, and the verdict was
`pass`. The two other cases, full logs on three followers of five and a restart during a snapshot that needed a format,
were not tried.
