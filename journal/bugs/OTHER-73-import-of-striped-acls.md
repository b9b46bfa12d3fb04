# OTHER-73: an import of striped directories with ACLs ended with `E2BIG`

**Found** by an independent tester of ACLs.

**Cause.** One import call may read and create 48 KiB of variable bytes, and the importer splits a call that exceeds them. The copies of a
directory's ACLs count once for each stripe, so one entry and its parent could exceed the limit, and that call cannot be split.

**Fix.** The limit does not apply to a call with one entry, which is no larger than a mkdir that inherits the largest ACLs. No earlier
release could reach the limit with one entry, so their histories keep their verdicts. A listed directory whose ACLs do not fit its stripes is
imported without them, and reported as an omission.

**Not chosen.** Counting no copies for the parent leaves 16 KiB of its attributes beside 48 KiB of the new directory.

**Test.** `tests/reproducers/transactions/import-of-striped-acls-gives-e2big.py`.
