# WRONG-112: `fsck --repair` put orphans into the wrong stripe

**Found** by an independent tester of the operator's tools.

**Symptom.** With a default stripe count on the root, about half of the names in `/lost+found-TIME` gave `ENOENT`, and no later repair corrected that.

**Cause.** The directory follows the default and is striped, but the correction wrote every entry to stripe 0.

**Fix.** The correction selects the stripe of the name, like the two others that write an entry. Entries that an earlier release has misplaced are still only reported.

**Test.** `operator/repair-stripes-orphan-directory.py`.
