# OTHER-45: root's secrets in a shared directory stopped a rotation

**Found by** an independent tester of the fixes to the operator's tools.

**Symptom.** `rotate-secrets` failed halfway, and then every `cluster up`.

**Cause.** The fix of OTHER-32 let only the owner of the directory take a file over.

**Fix.** Whoever can replace a secret may take it over. It keeps its group and mode.

**Test.** The reproducer `shared-agent-directory-prevents-rotation.py`.
