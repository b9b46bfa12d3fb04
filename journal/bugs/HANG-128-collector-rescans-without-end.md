# HANG-128: after one gap, the collector repeated its scan without end

**Found** by an independent tester of large namespaces.

**Symptom.** With 1.2 million objects and 10,000 mutations per second, a mount never caught up with the changelog after one overflow.

**Cause.** The scan that followed a gap took longer than the changelog lasted, which caused the next gap.

**Fix.** A mount no longer scans; see [LOSS-76](LOSS-76-collector-takes-absence-for-deletion.md).

**Test.** tests/reproducers/data/collector-scans-after-gap.py overflows the changelog, and checks that a mount goes on without a scan, and that the
operator is told. It replaces the tester's script, which took 110 s on four cores and depended on their speed.
