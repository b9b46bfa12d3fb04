# OTHER-59: a piped copy into its own source could not be resumed

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** The repetition of an interrupted `export /data | import - /data/backup` failed with `EEXIST`.

**Cause.** The entries of the destination filled the first 2,048 of the new listing, by which a pipe is recognized.

**Fix.** The import removes them before it computes the digests, and reads on to replace them.

**Test.** `tests/reproducers/clients/piped-copy-into-source-cannot-resume.py`.
