# OTHER-7: the comparison of replicas stopped at a range without a good copy

**Found.** An independent tester of the store: no comparison in 15 s, against 168 in the control.

**Cause.** The leader tried the unreadable page again for ever.

**Fix.** It continues above the damaged range.

**Tests.** `comparisons_pass_a_range_without_a_good_copy` in the consensus crate, and `store/comparison-stops-at-unrepairable-range.py`.
