# SECURITY-8: `fs mkdir -p -m 1777` made the parents world-writable

**Found.** An independent tester who followed up leads.

**Cause.** The command passed its mode to `create_directories`, which gives it to every directory that it creates.

**Fix.** The command creates the parents with mode 755 first, as mkdir(1) does, also with `--stripes`. The library keeps its
behaviour, which is that of Rust's `DirBuilder`, and now says so.

**Test.** tests/reproducers/leads/mkdir-parents-get-final-mode.py.

**Cost.** The parents of `mkdir -p -m 700` are no longer private.
