# WRONG-69: a resumed import took another unfinished import for its own destination

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** An import that commit `7c3aa55b` had begun omitted every other unfinished import of that release, with exit
code 5.

**Cause.** The fix of HANG-79 compares attempt ids, and all markers of that release have the id 0.

**Fix.** Such a marker gets an id of its own (WRONG-70).

**Test.** `tests/reproducers/clients/resumed-import-omits-other-unfinished-import.py`.
