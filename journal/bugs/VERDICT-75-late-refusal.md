# VERDICT-75: a late refusal is a `liveness` violation

Open, and without a test. No fix has been attempted.

**Found** by an independent tester of overload.

**Evidence.** In the simulator, 4 of 48 seeds of an overload with faults and a deadline of 6 s were `liveness` violations. In one, a getattr was refused after 5.6 s, and `explain` said that it
had timed out. With a deadline of 20 s, none of 42 seeds had a violation. The other part of this row, a mutant that passed with leases, is fixed with [VERDICT-18](VERDICT-18-wide-excuses.md).
