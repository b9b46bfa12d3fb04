# HANG-9: an absent member blocked a rebuild from a damaged leader

**Found.** An independent tester of the store. With one replica long gone, one empty and one flipped bit on the third, no file
was readable and no command helped.

**Cause.** A new leader does not know where the log of a silent member ends, so it took that member for a possible good copy and
sent no snapshot. Without a snapshot nothing could commit.

**Fix.** A member that is silent for 1.5 s no longer holds back the snapshot if it is excluded, or if an operator has resumed
the shard without it. `cluster resume` also treats a leader that cannot commit as a stopped shard. An absent voter still holds
it back.

A first version required that the exclusion precede the retained log. It failed the reproducer: under load, a member is far
behind the log 1.5 s before its exclusion is written.

**Test.** `damage_is_passed_on_without_a_member_that_is_excluded_or_given_up` in
crates/service/consensus/tests/replication/resumption.rs, and tests/reproducers/store/damaged-block-stops-rebuild-and-shard.py.

**Cost.** The shard commits again, so a good copy on the excluded member helps only if that returns within the retained log.
That already held while two damaged replicas ran.
