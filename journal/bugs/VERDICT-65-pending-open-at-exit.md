# VERDICT-65: a load with opens was `inconclusive` at random

**Found by** an independent tester of the harness.

**Symptom.** Without any fault, about every second seed had the gap "the history ends while an open is pending".

**Cause.** A client saves the handle of a cached open later, by a call of its own. One could start between the controller's last poll and the
exit of the load process.

**Fix.** A load process exits only at an instant at which it has no pending operation. It waits for at most 3 s, after which the gap stands.
That covers every call that a client starts by itself.

**Test.** `harness/cached-open-at-end-is-inconclusive.py`.
