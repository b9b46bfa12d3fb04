# WRONG-5: an old disk revives discarded records

- **Found by:** an independent tester of the store.
- **Symptom:** a replica restarted on a copy of its disk from before the damage, caught up from the log, and as the leader listed
  450 removed names.
- **Cause:** a discard changes records outside the log, and the invalidation entry named only the members that were absent.
- **Fix:** the entry now names every member, and precedes the discard. The members that take part must keep their survivors, also
  if they apply it again after a crash, so each first marks the range as lacking records in its durable manifest. A disk without
  that mark replaces the range. Invalidating each member after the discard was rejected, because a repetition of an interrupted
  command no longer knows the ranges. The leader refuses the entry once its own range is repaired, because it would then
  invalidate good copies.
- **Test:** `disk_from_before_the_damage_revives_no_discarded_record` in `tests/cluster/damage.rs`, and
  `invalidation_costs_no_survivor_of_a_marked_range` in the store's `discard_crashes.rs`.
- **Cost:** a discard always needs a leader that can append. Between the mark and the discard, requests for absent keys of the
  range wait, and after an interruption they wait until the command is repeated. Two admin messages have a new variant. A discard
  by an older release has no such entry, so do not restore a disk from before it.
