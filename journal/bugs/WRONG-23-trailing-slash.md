# WRONG-23: `ln` and `mknod` created a non-directory at `name/`

**Found.** An independent tester of the clients. The command exited with 0, and `stat` of the same path then failed.

**Cause.** Only `create_file` and `rename_path` checked for the slash.

**Fix.** Symlinks, hard links and special files resolve their parent with `resolve_file_parent`, which gives Linux's errors:
`EEXIST` if the name exists, and otherwise `ENOENT`.

**Test.** tests/reproducers/clients/trailing-slash-creates-non-directory.py.
