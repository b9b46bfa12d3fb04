# HANG-78: lookups of a moved directory waited in turn

- **Found by:** an independent tester of the clients.
- **Symptom:** While a rename waited for a stopped shard, N threads that used one moved directory blocked its healthy parent for N seconds, or 5N with `--cache-timeout`.
- **Cause:** The kernel sends the lookups of one name in turn while all callers hold the parent's lock, and each waited for the timeout of HANG-70.
- **Fix:** Once a mutation has outlasted one lookup, no other lookup waits for it.
- **Test:** `tests/reproducers/mount/parallel-lookups-block-healthy-parent.py`.
- **Cost:** For the rest of that mutation, `mkdir` of a moved name gives `ESTALE` at once (WRONG-34).
