# WRONG-22: concurrent `fs touch` failed with `EEXIST`

**Found.** An independent tester of the clients: 54 of 120 commands failed.

**Cause.** The command created the file after `ENOENT`, and did not expect another client to do so first.

**Fix.** After `EEXIST` it sets the times again. A symlink that leads nowhere gives `ENOENT`.

**Test.** tests/reproducers/clients/concurrent-touch-fails.py.
