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
- **Still open:** with flushes of 0.5 s on one of three stripes and 20 time changes a second, a chmod times out after 30 s.
  `tests/reproducers/transactions/chmod-starves-behind-time-changes.py` is the expected failure. With five stripes, delays of up to 300 ms between their
  shards and one reader, one chmod took 27 s and the next timed out (one run, no script). No fix was tried, and the starvation under overlapping
  outages was not run.
