# LOSS-31: `replace-replica` zeroed the block device of another owner

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** Two linked block devices exchanged their names. Replacing the `foreign` replica destroyed the only copy of
another cluster.

**Cause.** The fix of OTHER-5 checked the identity of a regular file only.

**Fix.** A first fix refused a block device whose first sector names another owner. That still erased one whose first
sector was damaged, and one that holds a filesystem. The agent now asks the store's own recovery whether it may format
the disk. If not, a block device is refused and a file is renamed.

**Test.** The reproducer `replace-replica-zeroes-foreign-block-device.py`; `replacement_erases_a_block_device_in_place`
and `replacement_keeps_a_file_without_an_identity` in `tests/cluster/disks.rs`. The former used to require the erasure of
a device with unknown content. It now requires the refusal, and shows the erasure on the replica's own content.

**Cost.** To reuse such a device, the operator zeroes its start. The refused server is restarted once. A replica's own
file that has lost both copies of its identity stays as an orphan.
