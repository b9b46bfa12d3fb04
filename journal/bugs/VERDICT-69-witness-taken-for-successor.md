# VERDICT-69: `replaces_member` beside witnesses gave `error`

**Found by** an independent tester of the harness.

**Symptom.** A later fault on the new member failed with "no replica s2r3".

**Cause.** The controller waited for a server with a higher index than the newest member. A witness on that agent has one, so the controller
refreshed its topology before the successor existed.

**Fix.** It waits until the topology lists a later replica, and the agent has started that replica's server.

**Test.** `harness/replacement-beside-witnesses-is-an-error.py`.
