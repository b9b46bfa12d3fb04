# CRASH-3: a chmod beside 500 callers overflowed the mount's stack

**Found.** An independent tester of the mount. With about 500 threads in `stat` below one directory, a chmod of it aborted the
mount for all users.

**Cause.** The client's inline executor polled a woken task inside its waker. Each waiter of a lock released it to the next, so
the whole queue ran on one stack. Every lock, semaphore and channel of the mount had this property.

**Fix.** The executor is fixed instead of that one lock. A task that another woken task wakes joins a queue of its thread, which
the outermost waker empties. No thread switch is added.

**Test.** `a_lock_passes_through_many_tasks_without_recursion` in crates/client/client/src/executor.rs, and
tests/reproducers/mount/chmod-under-many-readers-crashes-mount.py.
