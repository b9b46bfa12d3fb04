# WRONG-75: a failed `configure` overrode a later one that restored the previous value

**Found by** an independent tester of the fixes to the operator's commands.

**Symptom.** The failed value prevailed once the only agent that had stored it returned.

**Cause.** `change_settings` raised no version for an unchanged value.

**Fix.** It always raises the version. `configure` without options still changes nothing.

**Test.** The reproducer `failed-setting-overrides-its-reversal.py`.

**Cost.** A `configure` that repeats a stored value can fail on full filesystems. `cluster up` must work there (OTHER-63),
so it still commits no value that a majority has stored. The known issue WRONG-73 includes that case.
