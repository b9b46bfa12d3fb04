# LOSS-80: a call of several requests survived its lost predecessor

- **Found by:** an independent tester of the clients.
- **Symptom:** A Python `setattr` by path truncated another client's file, although the provisional create before it was lost. A truncation
  in C and a `mkdir` in the root survived in the same way. Such calls also took several timeouts.
- **Cause:** That of [LOSS-5](LOSS-5-path-call-dependencies.md). Python and C made their preliminary reads outside any scope.
  `mkdir` read the default stripe count in a scope of its own, before its own had started.
- **Fix:** The mutation scope of [LOSS-79](LOSS-79-preliminary-timeout-confirmed-by-fsync.md) also holds the deadline and the dependencies. A query with a
  shorter timeout is now a child of its call's scope: it starts that, and ends by its deadline. `create_and_open`, and the registration and
  acknowledgement of a consumer, have one timeout too.
- **Not chosen:** Starting each scope with a command of its own. That wakes the I/O thread once more for each call, and `fs batch --concurrency`
  needs a scope that starts only when its request does.
- **Cost:** None.
- **Tests:** `leases/every-mutation-is-lost-with-its-predecessor.py` covers each mutation through Rust, `fs batch`, C and Python. Four more
  reproducers have the original cases.
