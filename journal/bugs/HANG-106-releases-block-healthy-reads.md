# HANG-106: closes that waited for a stopped shard blocked reads on healthy shards

**Found** by an independent tester of the mount.

**Symptom.** After 64 writers had closed their files on a stopped shard, a read of another shard's file took over 20 s with `--timeout 4`.

**Cause.** Each RELEASE waited for a size report, in one of the kernel's 16 slots for background requests. Read-ahead needs those too.

**Fix.** The mount answers a RELEASE at once, and asks for 4,096 slots, because reads can wait for a shard too. Linux limits a mount without `CAP_SYS_ADMIN` to the module parameter `max_user_bgreq`.

**Test.** tests/reproducers/data/releases-for-stopped-shard-block-healthy-reads.py.
