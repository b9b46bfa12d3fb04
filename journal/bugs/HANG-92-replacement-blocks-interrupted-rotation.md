# HANG-92: a replacement in place blocked an interrupted rotation

**Found by** an independent tester of the operator's tools.

**Symptom.** A machine failed during `rotate-secrets`, and its replacement got only the new secrets. Neither step could
continue, so the old secrets stayed valid.

**Cause.** Step 1 took an agent with only the new secrets as a sign that step 3 had begun. Step 3 refused because other
agents did not use them yet.

**Fix.** Step 1 continues while an agent accepts the new secrets without using them. An agent that has only those
ignores the request, so it never gets the old ones.

**Test.** The reproducer `replacement-blocks-interrupted-rotation.py`.
