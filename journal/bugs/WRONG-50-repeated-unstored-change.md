# WRONG-50: a repeated `configure` succeeded although nothing had stored it

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** On a full filesystem the repetition exited with 0, and the next start lost the setting.

**Cause.** The fix of WRONG-45 checked only a state that differed from the agent's.

**Fix.** The final state is always checked.

**Test.** The reproducer `repeated-configure-stores-nothing.py`.
