# WRONG-73: a failed `configure` overrode a later successful one

**Found by** an independent tester of the operator's tools.

**Symptom.** On full filesystems only one agent stored the first change. The others restarted and stored a second. When
that agent returned, the first prevailed.

**Cause.** The first change reached its final version on a majority that held it only in memory. The second got the same
version.

**Fix.** A change of the settings sends each of its states only once a majority has the previous one in its files.

**Limit.** A failed change of machines can still do so. By the code, a later `add-machine` can also reuse the index of a
machine whose addition was lost. The same rule was tried for all changes, and ended the symptom. With three full filesystems
it also made `add-machine` fail without effect, so that no replica could be moved to free space, and it was undone. It needs
space that is reserved for the state on every filesystem.

**Test.** The reproducer `failed-setting-overrides-later-setting.py`. `failed-drain-overrides-later-return.py` is an expected
failure.
