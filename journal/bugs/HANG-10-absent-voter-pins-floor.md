# HANG-10: the answer of a departed voter blocked the election

**Found.** An independent tester of the store. Five replicas lost power, the leader returned briefly with an unsaved entry, and
the other four then elected nobody.

**Cause.** A restarted replica kept the position of every answer as its floor, until that voter answered again.

**Fix.** It drops the answers of voters that have been silent for 0.7 s, if the other answers satisfy the restart rule by
themselves. That equals an execution in which the dropped answers were lost, which the model of the rule covers.

**Test.** `four_of_five_elect_after_the_fifth_returned_briefly_with_an_unsaved_entry` in
crates/service/consensus/tests/replication/resumption.rs, and
tests/reproducers/store/briefly-returned-leader-blocks-four-of-five.py.
