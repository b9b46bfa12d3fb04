# WRONG-27: `configure` succeeded although no agent accepted it

**Found by** an independent tester who tried earlier testers' leads.

**Symptom.** With a wrong admin token, the command printed the new setting and exited with 0.

**Cause.** The change was stored in the local directory, and the agents' answers were ignored.

**Fix.** A change needs the acceptance of the agents (WRONG-19).
`change-address` must still work without one.

**Test.** The reproducer `configure-succeeds-without-any-agent.py`.
