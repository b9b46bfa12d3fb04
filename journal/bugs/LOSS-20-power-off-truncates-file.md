# LOSS-20: `disk serve` truncated a file below its mountpoint

**Found.** An independent tester of the harness. After `mount --move`, a `power-off` truncated the user's own file `disk` in the
directory that had been the mountpoint, and reported a power loss that had not happened.

**Cause.** To wait for the end of a write call, the server truncates its own file, which it opened by a path that it had checked
only at the start.

**Fix.** The served files have the mount's start time as their ctime, which no other file can be given. The server truncates the
descriptor only if it shows that ctime. Otherwise it cancels the request and fails it with `EIO`. Holding a descriptor instead
would keep the mount busy for ever.

**Test.** tests/reproducers/harness/power-off-truncates-file-below-mountpoint.py.

**Cost.** A `power-off` after a write that ends inside a sector is refused while the mount is not at its first path.
