# WRONG-12: `import --format` imported a wrong name or time

**Found.** An independent tester of the clients. With `%y-%k-%P`, `2020-01-01.nc` became `01.nc`, and an mtime of -1.75 s became
-2.25 s.

**Cause.** The patterns of ignored directives accepted separators, and the longest match won without a check for others. GNU find
prints floored seconds and a positive fraction, which was read as one negative decimal.

**Fix.** Each directive has its own pattern. Every record is matched twice, with opposite preferences, and one with two readings
is refused. The fraction of a time is added.

**Test.** The tests in crates/client/transfer/src/listing/printf.rs, and
tests/reproducers/clients/find-listing-imports-wrong-values.py.

**Cost.** A second match for each record. A listing whose separator can also be a part of a field may now be refused.
