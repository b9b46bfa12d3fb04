# OTHER-85: the error about a busy agent named no machine

**Found** by an independent tester of the manual.

**Symptom.** `cluster up` printed "the agent at 0.0.0.0:7400 runs another cluster".

**Cause.** The agent named its listen address.

**Fix.** It names the address that the controller's cluster state has for it. `change-address` sends a state with the new address.

**Cost.** None.

**Tests.** `manual/busy-agent-error-names-no-machine.py`.
