# VERDICT-51: plain use of `disk serve` was inconclusive

**Found by** an independent tester of the fix of [VERDICT-47](VERDICT-47-split-direct-write.md).

**Symptom.** `disk serve` exited with 3 after the mount of a default XFS, or a `cp` to an ext4 with 1 KiB blocks.

**Cause.** That fix joined the long commands of every loop device, and these file systems send such commands themselves.

**Fix.** Only `crash-test` joins them, because it formats with blocks of 4,096 bytes. For `disk serve` the fix is
undone; see [VERDICT-53](VERDICT-53-loop-device-on-served-disk.md).

**Test.** `long_commands_of_a_loop_device_are_joined_only_if_that_device_is_assumed`.
