# LOSS-53: `discard-damage` repeats inode ids if a client runs

**Found by** an independent tester of the store.

**Symptom.** A restored cluster lost the block with its newest inodes and its id counter. A client that ran during the command got the ids of the lost files.

**Cause.** The rebuilt counter was the highest surviving id plus exactly 2^42, which the restore had also skipped. The random skip
came only with the era that the command begins afterwards, and a waiting grant ran first.

**Fix.** The rebuilt counter itself includes a random skip of 2^38 to 2^39 ids, so a command that is killed before that era is covered too.

**Test.** `tests/reproducers/store/discarded-counter-repeats-ids.py`.
