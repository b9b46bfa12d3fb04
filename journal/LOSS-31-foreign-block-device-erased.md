# LOSS-31: `replace-replica` zeroed the block device of another owner

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** Two linked block devices exchanged their names. Replacing the `foreign` replica destroyed the only copy of
another cluster.

**Cause.** The fix of OTHER-5 checked the identity of a regular file only.

**Fix.** The agent refuses a block device whose identity names another replica or cluster.

**Test.** The reproducer `replace-replica-zeroes-foreign-block-device.py`.

**Cost.** To reuse such a device, the operator zeroes its first MiB. The refused server is restarted once.
