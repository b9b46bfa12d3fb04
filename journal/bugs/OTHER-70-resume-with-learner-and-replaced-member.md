# OTHER-70: `cluster resume` times out if only a learner and the replaced member run

**Found by** a developer, from the code. A reviewer reproduced it.

**Symptom.** After a power loss during a drain of one of three replicas, `cluster resume --accept-data-loss` times out. With one more
voter it succeeds.

**Cause.** Not traced. The two replicas are only one of the three voters, and the command does not refuse them.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/resume-times-out-with-learner-and-replaced-member.py` is an expected failure.
