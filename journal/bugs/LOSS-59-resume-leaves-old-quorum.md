# LOSS-59: `cluster resume` left a quorum of the previous voters

**Found by** an independent tester of the fix of [HANG-93](HANG-93-resume-omits-promoted-voter.md).

**Symptom.** A partition began just before a promotion. `cluster resume` ruled out a loss and forced only the new
voters. The replaced voter later elected a second leader with the absent one, and the writes that they confirmed were
lost (S10, S28).

**Cause.** That fix completed an unfinished promotion whenever a quorum of the new voters ran. Those are no quorum of
the committed membership.

**Fix.** The command forces the previous voters if a quorum of them runs, as it did before that fix. The replaced voter
then has the floor of the most advanced log, and elects nobody behind it. If only the new voters run, the command says
that later operations may be lost.

**Test.** `unfinished_promotion_resumes_with_the_voters_that_have_the_most_advanced_log`, whose case with all three
running had expected the new voters, and `tests/reproducers/machines/resume-leaves-quorum-of-old-voters.py`.

**Open, by the code.** After a forced start, a previous voter needs a quorum of the previous membership, and the new member one of the
next. If the replaced voter has the promotion's entry too, and nobody has the entry after it, each side of that partition could elect a
leader. The shard must stop within the round trip between those entries, which the script cannot arrange. No fix was tried.
