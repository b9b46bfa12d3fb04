# CRASH-1: a prepare above 256 KiB stops every leader

- **Found by:** an independent tester of transactions.
- **Symptom:** an import beside setxattr calls made the leader of a middle participant fail an assertion. The first participant
  repeated its vote, so every later leader failed too. A rename that waited while its target was replaced 30 times did the same
  once.
- **Cause:** only the prediction was bounded, but a prepare stores the present value of every locked inode. A waiting task also
  merged the locks of each evaluation into its proposal, and never dropped one.
- **Fix:** each participant measures its vote. If that is too large, it stores the prepare without values and with the fact that
  votes for an abort, so the origin predicts again. That also ends a crash loop that an older release began. Each evaluation
  starts from the proposal as it arrived. The origin fails a call with `E2BIG` if its predicted prepare is too large, which a
  client of the raw protocol could cause with a long attribute. 
- **Test:** `crates/service/replica/tests/replica/prepare_sizes.rs`, and the reproducers of this id.
- **Cost:** one size computation for each proposal and each vote. No format changes.

## The other entries

- **Found by:** a review of this fix, and then reproduced on replicas under virtual time.
- **Symptom:** a client of the raw protocol starts 15,000 cross-shard calls and acknowledges none. Its eviction, or the release of its session
  after 120 s, is an entry of 285 KB, which stops every leader in turn.
- **Cause:** the window counts only the reply records that exist, and a transaction gets its record at its end. One entry deleted them all.
- **Fix:** an eviction deletes at most 6,144 slots per entry, after the first has stored the mark. A release cannot be split, so a silent session with
  more slots is evicted instead. A retirement takes 4,096 decisions instead of 8,192; with 4,095 peers the sum could exceed the limit by 1 KB,
  which was computed and not run. The LSNs of peers wait for the next entry if they do not fit. Every other entry is bounded by the effects of
  one call, under 150 KiB, or by one record of 34 bytes for each shard.
- **Test:** `crates/service/replica/tests/replica/entry_sizes.rs`.
- **Cost:** none for a client that keeps its window.
