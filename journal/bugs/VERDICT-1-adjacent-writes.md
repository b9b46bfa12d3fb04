# VERDICT-1: `crash-test` built a state that no power loss can leave

**Found.** An independent tester of the harness. A program flushed a log record on one ext4 disk and then wrote a 512-byte slot on
another. `crash-test` failed it on an image with four slots and two records. The same mistake hid the state between two adjacent
writes, and so passed a program that wrote a slot too early.

**Cause.** The kernel can split one write call inside a sector, so the recorder joined requests that seemed to belong to one call.
It told calls apart by `syscw`, which never advances for a loop device, AIO or io_uring. It then copied the joined sector into the
earlier request, across the flushes of other disks and across acknowledgements.

**Fix.** Two independent changes. The recorder now removes the partial sector from the earlier request instead of completing it
there, so no byte is recorded before it was written, whatever the kernel reports. And a call's id includes `write_bytes`, which
`fuse_direct_write_iter` raises before the first request of every kind of call. That counter is used from Linux 6.15 on, because
an older loop device makes one call for each page of a command. A container does not see a loop device's threads; there a request
below 128 KiB ends its call, because the kernel splits only after 256 segments. Where none of this proves whether two requests
were one call, only states that both readings allow are checked, and the verdict cannot be `pass`. Queueing on the inode lock to
find the end of a call was rejected: the next call can take that lock before a waiter does.

**Test.** `adjacent_writes_in_one_sector_keep_their_order_with_the_flushes_of_another_disk` in tests/crash_test.rs checks a
correct and a faulty program on ext4, XFS and raw disks, with pwrite, AIO and io_uring.
`a_continuation_moves_no_data_before_the_flush_of_another_disk` covers the recorder, also for the kernels that the first test does
not run on.

**Cost.** Before Linux 6.15, asynchronous writes that meet inside a sector give exit code 3 instead of 0.
