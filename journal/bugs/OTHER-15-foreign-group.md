# OTHER-15: a file of a foreign group could not be replaced

**Found by** an independent tester of the operator's tools.

**Symptom.** Without root, `rotate-secrets` failed halfway, and every later `cluster up` with it.

**Cause.** A failed `fchown` of the replacement was fatal.

**Fix.** If the group cannot be kept, the file is overwritten in place where that is atomic, as for a token. Otherwise
the replacement has the user's group, with no more access than everybody has, and a warning says so.

**Test.** The reproducer `foreign-group-prevents-start.py`.
