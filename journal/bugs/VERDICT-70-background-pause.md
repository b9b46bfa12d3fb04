# VERDICT-70: a background pause held back the later faults

**Found by** an independent tester of the harness.

**Symptom.** Of four faults that were due during a background `pause`, one started in it. The test passed.

**Cause.** The check after each fault waited until all nodes were ready, including the paused one.

**Fix.** That wait leaves out the targets of background faults, unless their service has restarted. If the service still cannot pass a check in time, so that a
timed fault misses the background fault in which it was due, the test is `inconclusive`.

**Test.** `harness/background-pause-blocks-later-faults.py` and `fault_that_a_background_fault_holds_back_is_inconclusive`.
