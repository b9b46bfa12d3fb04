# OTHER-32: a secret of another owner stopped a rotation

**Found by** an independent tester of the operator's tools.

**Symptom.** Without root, `rotate-secrets` failed halfway, and then every `cluster up`.

**Cause.** A replaced file had to keep its owner, which only root can arrange.

**Fix.** The file is rewritten in place if possible. Otherwise the owner of the directory takes it over, with a warning.

**Test.** The reproducer `foreign-owner-prevents-rotation.py`.
