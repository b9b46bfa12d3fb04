# CRASH-7: `nohup flushline mount` exited on a hangup

**Found.** An independent tester of the mount. Its users then saw the empty local directory.

**Cause.** The handler of the terminating signals replaced an ignored SIGHUP. `run`, `crash-test` and `disk serve` had it too.

**Fix.** All four keep ignoring it.

**Test.** tests/reproducers/mount/hangup-ends-nohup-mount.py.
