# OTHER-55: the repetition of an import accepted a path twice

- **Found by:** an independent tester of the clients.
- **Symptom:** A listing with one path twice beyond its first 2,048 entries gave exit code 2, but its repetition gave 0 and dropped one record.
- **Cause:** Only the shards detected such a duplicate, and a resumed import takes every existing name for that of an earlier attempt.
- **Fix:** A resumed import of a listing keeps a hash of each name in the index of WRONG-56.
- **Test:** `tests/reproducers/clients/repeated-import-accepts-duplicate-path.py`.
- **Cost:** Beyond about a million entries, such a repetition needs space under `TMPDIR`.
