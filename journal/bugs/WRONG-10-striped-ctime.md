# WRONG-10: a striped directory changes and keeps its ctime

- **Found by:** two independent testers, of transactions and of client histories.
- **Symptom:** two stats had different sizes and equal ctimes, after an import call or after a change by a client whose clock was
  10 minutes behind.
- **Cause:** the ctime is the latest one of any stripe plus the sum of the change counts. An import had no count, because a count
  also replaces the mtime. A slow clock lowered its stripe's ctime, which could cancel the increment of the count.
- **Fix:** each stripe counts its imports separately, in the otherwise empty symlink target, and a change of its entries never
  lowers its ctime. Every such change therefore raises the directory's ctime. A stripe that cannot see the others cannot both
  lower its ctime and guarantee a different result. Adding the size to the ctime needs no counter, but would have changed the
  times of stored directories. The checker's model follows, and keeps the old rules for histories without the event
  `SessionCreated`.
- **Test:** `crates/service/replica/tests/replica/stripe_times.rs`, and the four reproducers of this id.
- **Cost:** a time from a clock that was far ahead now lasts until the next touch of the directory, and no longer only until its
  stripe changes. A stripe takes about 12 more bytes after an import. `StripeContents` has a new field.
