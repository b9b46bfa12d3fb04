# HANG-29: `cluster up` replaced dangling disk links by blank files

**Found by** an independent tester who tried earlier testers' leads.

**Symptom.** Two disks were links to a volume that was not mounted. `cluster up` replaced both, and the status advised
`resume`, which would have continued from a stale third disk.

**Cause.** `Path::exists` follows links and hides errors, and the creation renamed over the path.

**Fix.** A disk is missing only if its directory entry is, and a creation renames with `RENAME_NOREPLACE`. The start of
a new member no longer creates the missing disks of the machine's other members.

The same happened if `disks/` itself was the empty mountpoint. A marker inside that directory would move with the disks
or stay below the mountpoint, depending on how they were moved. So the agent records the directory's inode number and birth
time outside it, and creates no disk in another directory that has no disk and is not the root of a mount.

**Test.** `links_to_an_absent_volume_survive_up_and_resume` and
`only_a_replaced_disk_directory_without_disks_gets_no_blank_disk` in `tests/cluster/disks.rs`, and the reproducer
`unmounted-disk-directory-gets-blank-disks.py`.

**Cost.** The new file `disk-directory.toml`, which a cluster of an earlier release gets at its first start. If the whole
deployment directory is absent, the machine equals one that was replaced, and gets blank disks.
