# VERDICT-73: `bench` took an inherited attribute for a wrong answer

**Found by** an independent tester of the operator's tools.

**Symptom.** Below a default ACL or in a project, `bench` exited with 4 at `listxattr`.

**Cause.** It expected exactly the attribute that it had set, and its buffer had no room for all the others.

**Fix.** It compares the names in the `user.` namespace, which no file inherits.

**Test.** `operator/bench-takes-inherited-attribute-for-wrong-answer.py`.
