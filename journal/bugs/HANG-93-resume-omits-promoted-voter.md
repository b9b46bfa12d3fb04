# HANG-93: `cluster resume` omitted a promoted voter

- **Found by:** an independent tester of the operator's commands.
- **Symptom:** after a power loss during a move, with one machine lost, `cluster resume --accept-data-loss` timed out at each repetition
  although a majority of the voters ran with all data. It could also warn of a loss that was impossible.
- **Cause:** it read the applied membership, which after a restart is that of the last checkpoint. A voter that was promoted since
  looked like the learner, and a removed member or an empty learner was forced in its place.
- **Fix:** a replica's status has the last configuration of its log, and the command uses that of the most advanced log. It omits
  removed members, and a new member that no log knows yet. If that configuration is in the middle of a promotion, the forced start
  names the new voters, provided that a quorum of them runs, one has the most advanced log, and no quorum of the previous ones runs
  ([LOSS-59](LOSS-59-resume-leaves-old-quorum.md)).
- **Test:** the tests in crates/cluster/operator/src/resumption.rs, and
  `tests/reproducers/machines/resume-omits-member-of-earlier-drain.py`.
- **Cost:** one more field in a replica's status.
