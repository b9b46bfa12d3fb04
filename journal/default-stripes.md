# A default stripe count

A mount has no way to pass a stripe count to `mkdir`. The id of a directory contains its layout and the client chooses the id, so the client must know
the parent's default before it sends the call.

| Option | Assessment |
|---|---|
| A table or a mode flag, with which the server refuses an unstriped mkdir | Exact, and free where no default is set. But it needs a new errno, a variant for an explicitly unstriped mkdir, copies on hidden stripes, and new code in the checker, backups and listings. Each refusal also costs a flush. |
| An extended attribute that the client reads | **Chosen.** `setfattr`, backups, imports and exports already handle it. A mkdir takes one more read for each parent and half second, and another process sees a change up to 1 s late, like the choice of a shard. |

The new directory could get its own copy of the attribute in a second call. But the ranks of a job run `mkdir -p` together, and one could create a subdirectory between
the two calls. So a striped directory without the attribute has the default of its parent instead. The reserved table 37 is unused.
