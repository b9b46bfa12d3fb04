# OTHER-71: `cluster status` takes the files of a service account

**Found by** an independent tester of the fix of OTHER-61.

**Symptom.** If the group may write `placement.toml` and `topology.toml`, `cluster status` by the directory's owner
replaces both after a change. The service account's `cluster up` then fails with `EPERM`.

**Cause.** A command that caches a newer state does not keep the files' owner, as a client does since OTHER-61.

**Fix.** None was tried; **the bug is open**.

**Test.** The expected failure `tests/reproducers/machines/status-takes-placement-file.py`.
