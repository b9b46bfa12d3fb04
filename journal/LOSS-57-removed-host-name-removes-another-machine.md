# LOSS-57: a repeated `remove-machine` of a host name removes another machine

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The machine that had taken over the removed one's address was rebooting, and its own name resolved elsewhere. The repetition
removed it. No data is lost, because the command drains it first.

**Cause.** The check that [LOSS-52](LOSS-52-repeated-removal-removes-another-machine.md) added accepts a silent machine whose name resolves
elsewhere, even if the argument is the host name of another record.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/removed-host-name-removes-another-machine.py` is an expected failure.
