# OTHER-21: `thaw` left a crash point armed

**Found.** An independent tester of the clients. After `fault freeze --at POINT` and `fault thaw`, the server froze at a later
transaction.

**Cause.** A campaign disarms crash points before it thaws, but the command and the scenario line only thawed.

**Fix.** All three use the same pair of actions.

**Test.** `thaw_disarms_a_crash_point` in crates/testing/scenario/tests/language.rs.
tests/reproducers/harness/thaw-leaves-crash-point-armed.py covers the command.
