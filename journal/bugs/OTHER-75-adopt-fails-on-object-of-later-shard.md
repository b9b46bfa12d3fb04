# OTHER-75: `data adopt` failed if the original had added a shard after the backup

**Found** by an independent tester of the operator's tools.

**Symptom.** Every `data adopt` exited with 4, and left objects of files that the restored cluster lacks.

**Cause.** The scan took only `ENOENT` for an absent inode. An id of a shard that does not exist gives `NoSuchShard`.

**Fix.** That counts as absent too. The client reports it only after it has fetched the cluster's map, and every server knows a shard before that holds an inode.

**Test.** tests/reproducers/operator/adopt-fails-on-object-of-later-shard.py.
