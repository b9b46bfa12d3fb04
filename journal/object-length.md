# The object's length is the size

## The problem

A file had three sizes. An append used the object's length, `stat` the service's size, and a cached read the kernel's. Any call that ended between
its two steps left them different for good ([WRONG-85](bugs/WRONG-85-length-and-size-disagree.md)), and the one attempt to undo a step lost data
([LOSS-72](bugs/LOSS-72-undone-extension-erases-write.md)).

## The authority

| Option | Result |
|---|---|
| The service's size | Bytes beyond it would have to be cut before each extension, and a mount cannot tell a dead writer's bytes from a running one's. That needs a lock on the object for every append. |
| The object's length (chosen) | Every change is one system call on the object, which its filesystem orders. The service's size is a copy for files that are not open, and for quotas. |

An `open`, a lock and each `stat` of an open file measure the object. A mount that finds another size in the service repairs it after 2 s, unless the
ctime has changed meanwhile. Without that delay, every reader of a growing log would report its length.

## The order of the steps

| Call | Order | Why |
|---|---|---|
| An extension, also by `fallocate` | The service, then the object | A quota can refuse it. |
| A shrink | The object and its sync, then the service | The service's step outdates every report that measured the old length. |
| A shrink to above the saved size, or of a hole | The service, the object, the service again | Both reasons apply. |

Asking the service first in every case is simpler, but each `O_TRUNC` would then need two saved mutations.

Between the steps of either kind, the object is shorter than the saved size. A writer that lowered the size at once would undo a running extension, so it polls for up
to 1 s first. The mount that caused the difference does not wait. An object of a file without blocks is extended instead: its truncations begin in the service, and
release 0.2 could leave such an object short when it ended between creating and extending it. A new object now gets its name only at its full length.

## The differential test

tests/reproducers/data/overlapping-changes-under-faults.py compares overlapping changes of three mounts with the set of contents that any order of them can leave. A
stalled flush holds the calls between their two steps while it kills a mount or cuts the shard's power. It also has refused extensions, a permanent local writer, a power
loss of the data directory and an eviction. The previous release failed it with each of the seeds 1 to 3, in a round without a fault. A second script runs it on NFS 4.2 and Linux 6.1.

## Caches

| Cache | Validation |
|---|---|
| NFS's pages and attributes | Bypassed ([LOSS-69](bugs/LOSS-69-nfs-lock-keeps-cached-pages.md)) |
| NFS's failed lookups | Checked against the server ([WRONG-89](bugs/WRONG-89-nfs-caches-missing-object.md)) |
| The kernel's size | Tracked, and set by a setattr ([LOSS-71](bugs/LOSS-71-local-writer-hides-extension.md)) |
| The kernel's pages | Dropped at a lock, and at an `open` unless both ctimes are unchanged ([WRONG-90](bugs/WRONG-90-open-keeps-pages-of-unreported-write.md)) |
