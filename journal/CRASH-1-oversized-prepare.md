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
  client of the raw protocol could cause with a long attribute. The other entries are bounded by their content: a decision or a
  resolution by the effects of one call (under 150 KiB), a retirement by 8,192 deletes, and an eviction or a release by the reply
  slots of one session.
- **Test:** `crates/service/replica/tests/replica/prepare_sizes.rs`, and the reproducers of this id.
- **Cost:** one size computation for each proposal and each vote. No format changes.
