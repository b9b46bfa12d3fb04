# OTHER-29: a corrected or live pipe could not resume

- **Found by:** an independent tester of the clients.
- **Symptom:** The repetition failed with `EEXIST` if one of the first 128 inodes had changed.
- **Cause:** The marker demanded all its digests, including that of the root.
- **Fix:** The root has no digest, and more than half of the others suffice. A duplicate in the first chunk is refused before
  anything changes, and a pipe that is refused before its first entry removes its marker. A stripe count above the shard
  count and a NUL in a target are invalid records.
- **Test:** `tests/reproducers/clients/corrected-pipe-still-cannot-resume.py`, and
  `stripes_above_the_shard_count_are_an_invalid_record` in `tests/fs/transfer.rs`.
- **Cost:** A pipe has no name, so this is a judgement: a listing that shares most of its first inodes counts as a later
  version of the source, and a correction that changes most of them needs a new PATH.
