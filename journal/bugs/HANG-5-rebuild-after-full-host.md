# HANG-5: a rebuild that once ran out of space never continued

**Found.** Independent testers of histories and of machines. A replica stayed a learner after its filesystem had space again, and
`flushline_low_on_space` was 0 on the full machine.

**Cause.** Only a store with data got ticks, so an empty one never tried to extend its reservation again. It also reported no lack of space, and only a silent learner was cancelled.

**Fix.** An empty store gets ticks too. A replica whose last snapshot did not fit reports that it is low on space. The
leader reports since when a member has failed to install its snapshot, and that counts like silence, so the rebuild moves to another machine.

**Tests.** `empty_replica_catches_up_once_its_host_has_space_again` in the consensus crate,
`rebuild_is_cancelled_when_its_learner_cannot_install_a_snapshot` in the control crate, and the two scripts of HANG-5.
