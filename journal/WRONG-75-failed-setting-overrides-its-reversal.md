# WRONG-75: a failed `configure` overrides a later one that restores the previous value

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** Only one agent had stored the failed change. The later command succeeded without that agent, whose return undid it.

**Cause.** `change_settings` raises no version for an unchanged value, so the fix of
[WRONG-73](WRONG-73-failed-setting-overrides-later-setting.md) does not apply.

**Open.** No fix was tried.

**Test.** `tests/reproducers/machines/failed-setting-overrides-its-reversal.py` is an expected failure.
