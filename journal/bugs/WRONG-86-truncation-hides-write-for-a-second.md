# WRONG-86: A truncation hid a concurrent write for a second

**Found.** Two independent testers. After both calls had returned the file was empty, and a second later it had the write.

**Cause.** The truncation noticed the longer object, but left the report to a timer.

**Fix.** It returns only once the saved size agrees with a later measurement, and an `open` uses the object's length in any case.

**Test.** tests/reproducers/data/truncation-hides-fsynced-write-then-is-undone.py and tests/reproducers/history/truncate-hides-closed-append.py
