# WRONG-92: a release succeeded, or freed the lock, although a mutation under it was lost

**Found** by an independent tester of clients' histories.

**Symptom.** An `fs batch` session made an async rename under a lock, and a failover lost it. A later release returned `ok`. A release that was already waiting failed,
but freed the lock all the same.

**Cause.** A release failed only if it was pending when the library learned of the loss. And `fs batch` released with a close, which the library repeats in the
background after any failure.

**Fix.** `unlock` and `close` fail while the session has a lost provisional mutation that no fsync has reported. `fs batch` unlocks before it closes, and keeps the handle
after such a failure.

The documents contradicted each other: a failed release was to keep its lock, and a close always to release its handle. `LockHandle::close` consumes the handle, so nothing
could release a lock that it kept. It reports the loss and releases; a program that must keep the lock calls `unlock` first.

**Cost.** The `close` of a lock in `fs batch` takes two flushes instead of one.

**Tests.** tests/reproducers/history/release-succeeds-after-lost-mutation.py and close-releases-lock-after-lost-mutation.py.
