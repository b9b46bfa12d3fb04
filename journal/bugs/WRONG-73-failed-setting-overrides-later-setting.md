# WRONG-73: a failed `configure` overrode a later successful one

**Found by** an independent tester of the operator's tools.

**Symptom.** On full filesystems only one agent stored the first change. The others restarted and stored a second. When
that agent returned, the first prevailed.

**Cause.** The first change reached its final version on a majority that held it only in memory. The second got the same
version.

**Fix.** [The register](../machine-register.md) orders changes by ballots, and its file has reserved space.

**First fix.** A change of the settings sent each of its states only once a majority had the previous one in its files. The same rule for
changes of machines made `add-machine` fail on three full filesystems, so that no replica could be moved to free space, and was undone.

**Test.** The reproducers `failed-setting-overrides-later-setting.py`, `failed-setting-overrides-later-start.py` and
`failed-drain-overrides-later-return.py`.
