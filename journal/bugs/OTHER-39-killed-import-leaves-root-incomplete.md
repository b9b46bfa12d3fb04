# OTHER-39: an import that is killed in its last steps cannot resume

- **Found by:** the [review of changed promises](../review-of-test-changes.md). `docs/spec/import.md` had gained this exception.
- **Symptom:** An import that is killed just after it has removed its marker leaves PATH without the extended attributes that did not fit beside the marker, and its repetition fails with `EEXIST`.
- **Cause:** The fix of OTHER-8 sets those attributes, and a mode without the owner's permissions, after the removal of the marker.
- **Fix:** Before that removal, PATH gets an atime that identifies the source. It needs no space and no write permission, and the
  service never changes an atime by itself. The last setattr replaces it together with the mode, so one atomic step finishes the import.
  Repetitions, other sources, exports and walks that contain the destination recognize both markers.
- **Test:** `import_resumes_after_the_removal_of_its_marker` in `tests/fs/transfer.rs`, and `tests/reproducers/clients/killed-import-leaves-root-incomplete.py`.
- **Cost:** One more getattr at the start. In those last steps a pipe resumes only if its first 128 inodes are all unchanged, and a tree only
  with the same root inode number. A source whose root has an atime in those 18 minutes of the year 2258 counts as an unfinished import.
