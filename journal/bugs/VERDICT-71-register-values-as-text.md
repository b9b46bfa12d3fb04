# VERDICT-71: `failover-test` compared register values as text

**Found by** an independent tester of the manual.

**Symptom.** A write of `1` and a read of `1.0` violated linearizability. Two different integers above 2^64 were equal.

**Cause.** A value was identified by the text of its parsed form, which distinguishes integers from doubles, and rounds large ones.

**Fix.** Values, keys and processes are normalized from their original text. Numbers are compared as exact decimals, and the usual texts of one double, such
as `0.1` and `0.10000000000000001`, are equal. A violation quotes its line.

**Test.** `manual/equal-numbers-violate-linearizability.py` and `texts_are_equal_exactly_within_each_group`.

**Found in the fix,** by an independent tester: 2^60 and 2^60 + 24 were equal, because the second is the shortest text of the first as a double. An integer without an
exponent is now always exact: `harness/distinct-large-integers-are-equal.py`.
