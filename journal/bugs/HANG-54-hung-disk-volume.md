# HANG-54: a volume that blocked `stat` blocked `cluster up`

**Found by** an independent tester of the operator's tools.

**Symptom.** The command still ran after 90 s with `--timeout 10`.

**Cause.** One step of the start, the listing of the disks, lacked the timeout of HANG-31.

**Fix.** It has that timeout, and such a machine counts as absent.

**Test.** The reproducer `hung-disk-volume-blocks-cluster-up.py`.
