# LOSS-25: discard-damage costs more than the damaged records

- **Found by:** a review of the documents; developers reproduced the retry and the count.
- **Symptom:** a retry whose reply record was given up executed again and removed a newer file. A gap in a session's reply slots
  made the next reply overwrite an intact record. `statfs` counted the lost inodes for good. About 1% of the intact older records
  that a damaged block spans are given up too.
- **Cause:** an absent reply record meant that the request had not executed, the next slot was derived from the number of records,
  and nothing recounted the inodes.
- **Fix:** before the discard of a range that may hold sessions or transactions, the leader logs a watermark, and the shard then
  refuses each earlier mutation without a reply record. A session treats a gap as a free slot. `fsck --repair` corrects the inode
  count.
- **Test:** `crates/service/replica/tests/replica/lost_inodes.rs`, and
  `tests/reproducers/store/statfs-counts-discarded-inodes.py`.
- **Cost:** after such a discard, a pending mutation, or the next one of a client that was active within 30 s, can fail as
  evicted. Loading a session takes one more lookup. Earlier releases ignore the new record.

Two losses have no fix, because the information is gone. The filter of a damaged block reports an older record as present both if the
block replaced or deleted it, and by chance. The readable bytes are equal in both cases, so keeping that record would revive
removed names and old permissions. Likewise, if the only record of a decision is destroyed, no shard knows which half of that
transaction is right, and `fsck --repair` can only make the tree consistent.
