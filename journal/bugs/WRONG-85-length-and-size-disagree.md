# WRONG-85: The object's length and the saved size disagreed

**Found.** Independent testers of file contents and of quotas. After a failed truncation or `fallocate`, the end of a mount or a power loss of the data
directory, appends were misplaced and deleted bytes returned.

**Cause.** Appends used the object's length, `stat` the service's size, and cached reads the kernel's. Nothing ever compared them.

**Fix.** The object's length is the size, and the others are copies that each `open` and lock validates. [The design](../object-length.md) has the rules.

A second tester found that a killed writer of a sparse file left its block count at 0, so that `tar --sparse` archived zeros. That difference is now repaired
too.

**Cost.** A truncation that removes bytes syncs the object, and each `stat` of an open file measures it.

**Test.** The scripts with this id in tests/reproducers/data and tests/reproducers/features.
