# HANG-27: a backlog of time changes alternates with renames

- **Found by:** a review of the campaigns, and then the simulator.
- **Symptom:** in 3 of 60 seeds, time changes of a striped directory waited for 1.8 to 2.2 s after the outage of one stripe had ended.
- **Cause:** a delayed time change had priority only after its first prepare. On the first participant, the time changes and the renames of the backlog
  queued by age. The two kinds conflict, so they ran in turn, a few for each round of flushes.
- **Fix:** a delayed time change yields to no waiter there either, and one that waits is run again when it becomes delayed. The longest wait in
  those three seeds is now 0.3 s.
- **Tests:** `delayed_time_changes_do_not_run_in_turn_with_renames` in `crates/service/replica/tests/replica/stripes.rs`, and
  `tests/reproducers/simulation/time-changes-miss-stripe-wait.py`.
- **Cost:** a rename or a chmod can wait on that stripe for younger time changes, as it already could on the others.
- **Still open:** no attempt was made to reproduce the starvation under overlapping outages, or a chmod that a tester once saw time out behind 20 time
  changes a second with flushes of 0.5 s.
