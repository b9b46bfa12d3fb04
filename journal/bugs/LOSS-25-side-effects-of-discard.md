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
- **Second fix:** if no log has the decision either, the command rebuilds that of a rename whose commit is provable. The other shard's prepare still
  locks the source name. If the target name leads to the same inode, and that inode is a directory or has one link, only the commit can have created it.
  The command runs the call on the proposal's values, and stores the resulting decision with the survivors. The test is
  `store/discarded-decision-splits-rename.py`.
- **Where that proof fails:** a file with several links may have got the target name by `link`. A replaced target's effects depend on a value that the
  proposal has only predicted. A missing source on the deciding shard can stem from another call before the prepare, and a later call may have removed
  the target. In those cases the other participants know only their votes, which are equal after a commit, after an abort and before any decision. A wrong guess
  would damage intact shards, so the command only names the transaction. A shard that refused to decide again would leave the other one in doubt for good.
- **Open:** a lost prepare. The other shard's decision has its effects, but not the call that a prepare needs, and updates of a directory's size are not
  idempotent, so its resolution must be known not to have been applied. This was not tried in code. The expected failure is
  `store/discarded-prepare-splits-rename.py`.
