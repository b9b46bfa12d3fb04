# VERDICT-22: ext4 images with 512-byte sectors did not mount

**Found.** A review of the history of tests/filesystems.rs, which had moved to 4 KiB sectors after images failed to mount. That left
the model without a real witness for 512 bytes. The failure still shows after the fix of VERDICT-1, within 182 states of `crash-test`.

**Cause.** The verdict is right. The reduced state has one torn write, that of the superblock: ext4 overwrites these 1,024 bytes in
place, and a disk with a unit of 512 bytes may keep one half. The kernel verifies the checksum before it replays the journal, and logs
"invalid superblock checksum". An independent CRC-32C of the image's superblock gives `ed8deb17`, while `6ef41650` is stored. With
`-O ^metadata_csum` and the same workload, all of 1,500 states mount.

**Fix.** None in the model. The documentation of `crash-test` names the option. A reproducer that required every such image to mount
rejected a right result, and the test below replaces it.

**Test.** `ext4_without_checksums_keeps_every_fsynced_file_with_small_sectors` in tests/filesystems.rs mounts each image, reads every
fsynced file and runs `e2fsck`.
