# WRONG-51: a monitor kept the old port of a cluster on one machine

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** After `down` and `up`, fresh monitor files had no effect, and `flushline_agent_up` stayed 0.

**Cause.** The cached `placement.toml` overrode the agent's address in `deployment.toml`.

**Fix.** A monitor takes that address from `deployment.toml`.

**Test.** The reproducer `cached-placement-hides-sole-machine.py`.
