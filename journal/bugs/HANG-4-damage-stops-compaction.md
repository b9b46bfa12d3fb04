# HANG-4: one block without a good copy stopped compaction, and then the shard

**Found.** An independent tester of the store, on a sole replica that was 55% full. After about 30,000 `chmod` calls on other files,
removals and `discard-damage` timed out.

**Cause.** A merge cannot pass a damaged block, so its run and all older ones kept their overwritten records for ever.

**Fix.** While damage stops compaction, the store prunes: it rewrites intact tables in place without their obsolete records. Each record is
checked by a lookup, and stays if the answer depends on a damaged block. Checkpoints beyond half of the reserve are now allowed beside damage too.

| Rejected option | Objection |
|---|---|
| Compact without the block, and mark its range | A transient read error on a sole replica would become a loss. |
| Compact all keys outside the block's range | A block of a small run spans nearly all keys. |

**Cost.** Pruning runs on the server's main thread, in bounded steps, and only while damage or a lack of space stops compaction.

**Tests.** `overwrites_and_removals_free_space_beside_a_block_without_a_good_copy` in the store, and
`store/unrepairable-block-stops-compaction.py`.
