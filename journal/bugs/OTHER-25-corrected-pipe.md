# OTHER-25: a corrected piped listing could not resume

**Found.** An independent tester of the import's fixes.

**Cause.** The first fix of WRONG-26 named a pipe by one digest of its first 2,048 entries, which a correction among them changes.

**Fix.** The marker has a digest of each of the first 128 inodes. A repetition may add entries and drop duplicates and links.

**Test.** tests/reproducers/clients/corrected-piped-listing-cannot-resume.py.
