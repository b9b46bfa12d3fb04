# One state machine for the mount's view of the kernel

## The problem

FUSE does not say which system call a request belongs to. The mount inferred that from nine maps by thread, which eight files updated between
their requests to the service. No rule could be tested without a kernel and a race. The fix of WRONG-72 caused HANG-95, whose fix caused WRONG-77.

## Options

| Option | Result |
|---|---|
| Delete `repeated_walks` and `move_locks`, and allow `ESTALE` after another client has moved a directory | It removes 400 lines and a promise. Rejected on paper. |
| Make the whole mount a state machine without I/O | Each wait for the service, for `/proc` or for an internal call becomes a state, although none of them infers anything. Rejected on paper. |
| Move every inference into one type, and leave the waits to async functions (chosen) | `Kernel` has one `Call` for each thread, with a stage and a retry state. Three maps were mutually exclusive, and became one enum. |

The behaviour is unchanged, and so is every test of the mount. Fourteen unit tests send `Kernel` the requests of Linux. One of them runs all 729 sequences of
three calls, because no request shows where a call ends.

## Requests

| Change | Gain |
|---|---|
| A lookup is a traverse as root, and the mount checks the permissions in its reply. | It no longer reads `/proc/PID/status` unless a supplementary group or a capability can matter. The result does not depend on the caller, so one cache can serve all users. The check is atomic also for capabilities of a user namespace, and for over 1,024 groups. |
| A create and its open are sent together, with an id that the client has taken beforehand. | One flush instead of two. If the open overtakes the create, it is repeated. An operation that does both would also save a log entry, but needs a stored variant and a rule. |
| A getattr of the root does not ask for its parent. | One request less for each absolute path. |
| A listing asks for the parent and the first page together. | One round trip less for each directory. |

Of these, only the create's gain is [measurable](leases.md#measurements-of-the-first-implementation) for root: from 5.1 to 4.3 ms with two components. Each FUSE request still waits for the service.

Two ideas gain nothing. FUSE's `READDIRPLUS` is useless while the kernel's timeouts are zero, because the kernel looks up each name again; the attributes
of a listing must go to a cache in the mount instead. And the permissions in the reply to a directory's lookup cannot be omitted, because `chmod` and the
sticky bit use them without a getattr.

## Where leases fit

Every read of a walk is now a plain call of `Client` as root. A task starts on the thread that read the request, so a call that a cache answers at once also
replies there. With [leases](leases.md), the mount therefore changes only by asking for them.

A recall of `Parent` tells a mount of a move before it happens, but only while it holds that lease. After a lapse, a failover or a backoff it still learns of the move
from a lookup. So leases cannot replace the relocations.
