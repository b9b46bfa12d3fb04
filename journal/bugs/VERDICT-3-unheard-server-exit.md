# VERDICT-3: a crash that the controller did not hear of gave `pass`

**Found.** An independent tester of the harness. With external faults, a server aborted after the restart of its machine or during
a disconnection, and the run passed.

**Cause.** An agent sends each exit once, to the subscriber that it has at that moment.

**Fix.** In such a run the agent also stores and syncs each server's last exit that was not a kill, and the controller fetches
these before the final scan. Repeating the exits on a new subscription was rejected, because a later power loss would erase them.

**Test.** tests/reproducers/harness/external-faults-miss-server-crash.py.

**Cost.** One more request between the harness and its agents.
