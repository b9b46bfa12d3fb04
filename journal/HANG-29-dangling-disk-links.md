# HANG-29: `cluster up` replaced dangling disk links by blank files

**Found by** an independent tester who tried earlier testers' leads.

**Symptom.** Two disks were links to a volume that was not mounted. `cluster up` replaced both, and the status advised
`resume`, which would have continued from a stale third disk.

**Cause.** `Path::exists` follows links and hides errors, and the creation renamed over the path.

**Fix.** A disk is missing only if its directory entry is, and a creation renames with `RENAME_NOREPLACE`. The start of
a new member no longer creates the missing disks of the machine's other members.

**Test.** `links_to_an_absent_volume_survive_up_and_resume` in `tests/cluster/disks.rs`.
