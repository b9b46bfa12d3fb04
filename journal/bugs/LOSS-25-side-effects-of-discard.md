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

## Intact older records

- **Cause:** only the Bloom filter told which keys a damaged block had, and it reports 1% of the others too.
- **Fix:** each table with a filter also stores a 32-bit digest of every key, by block. A lookup reads them only if the data block or the index
  is damaged, so it also stops waiting for the repair of a block that lacks its key. A false positive now needs both the filter and one of a few
  hundred digests: about one record in 10^9.
- **Test:** `key_digests.rs` in the store, and `store/discard-drops-intact-records.py`.
- **Cost:** 4 bytes per record outside the oldest run, which is about half more for a run of tombstones. The manifest is unchanged: the digests
  lie between the filter and the index.
- **No fix:** a table that an earlier release wrote has no digests until it is compacted, and they can be damaged with the block. The readable
  bytes are then equal whether or not the block replaced a record, and keeping it would revive removed names. The command lists those losses.

## Half of a transaction

- **Cause:** a deciding shard that had lost its decision decided again, on a state that already had its own effects. A participant that had lost
  its prepare ignored the decision.
- **Fix:** the command reads the records of transactions from the retained log of every replica, which normally has them: a shard whose
  leader cannot load them appends nothing. It then compares them with the other shards' prepares and decisions, and names each
  transaction whose record may be lost.
- **Test:** `store/discard-loses-logged-transaction.py`.
- **No fix:** if no log has the decision either, the other participants know only their votes. Those are equal after a commit, after an
  abort and before any decision, and later calls may have changed the deciding shard's state in every way. The expected failure
  `store/discarded-decision-splits-rename.py` shows that, and requires the command to name the rename.
- **Rejected:** inferring the commit from the deciding shard's records. A target that names the moved inode suggests it, but a missing source or
  name can also stem from another call before the prepare, and a wrong guess would damage intact shards. A shard that refused to decide again would
  leave the other one in doubt for good, and a command that refused would leave its own shard serving nobody.
- **Not tried:** a lost prepare could be rebuilt from the effects in the other shard's decision, but only if its resolution is known not to
  have been applied. Updates of a directory's size are not idempotent. The command names that transaction too.
