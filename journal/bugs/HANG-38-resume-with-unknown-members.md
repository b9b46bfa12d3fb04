# HANG-38: `cluster resume` failed if the only copy did not know its peers

**Found.** A developer, while listing the states in which `cluster resume` must work. The only disk with data was from before
the replacement of both its peers, and the command timed out.

**Cause.** The forced replica campaigned among the members of its own log, which no longer existed.

**Fix.** `ForceStart` names the members of the cluster map, unless that shows a rebuild in progress. A forced replica whose log
ends before the promotion of one of them needs a quorum of these, and appends them as its membership.

**Test.** `only_copy_resumes_with_members_that_its_log_does_not_know` in
crates/service/consensus/tests/replication/resumption.rs, and tests/reproducers/store/resume-from-disk-with-replaced-peers.py.
