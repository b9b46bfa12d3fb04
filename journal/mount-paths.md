# Path walks on the mount

The prefetch that this entry chose was later removed. [mount-kernel-state.md](mount-kernel-state.md) says why.

## Problem

Without caching, the kernel sends a getattr and a lookup for each component, one after the other. They took three round trips,
so `stat` at depth 12 took 8.0 ms on one machine. The goals were one request per component, a `stat` 2.5 times as fast, and
10 times the creates from 64 threads, with no stale result. Figures are medians of three runs on an idle VM with 32 cores and
Linux 6.18, with 4 shards of 3 replicas. Options without figures were rejected on paper.

## Options

| Option | Result |
|---|---|
| Drop `default_permissions`, and let each lookup check the search permission | Nothing would check the opening of a FIFO, and a component still takes a round trip. |
| Answer from a cache, and validate the chain at the last lookup | Some walks have no last lookup: `open("a/b/.", O_PATH)`, or a path that leaves the mount. Those would be stale. |
| Predict a walk from the thread's previous one | It is fast in a benchmark loop, and useless for a new process or a new path. |
| Predict it from the call's path argument in `/proc` (chosen) | Any path of known directories takes one round trip and one read per component. `stat` at depth 12 takes 2.2 ms. It needs root. |

The argument is not trusted: the caller can change it, and after a symlink the mount only guesses its position in it. Whether
two requests belong to one call is decided from the kernel stack and the registers.

## What failed

- The first version waited for the next step inside a lookup. For a new dentry the kernel holds locks meanwhile, so one `stat`
  of an in-doubt directory blocked all paths through it. An existing test found that. Only a revalidation now waits there.
- A prefetched lookup can be older than a rename on the same mount, and then moves the kernel's dentry back. The mount repeats
  a lookup whose name it has changed since the prefetch. Without that check, the test for it failed within a second.
- That test also showed a dentry that the kernel drops when a revalidation races with the rename: in 4 of 200 renames on
  the release, and 6 of 200 now. It is documented, not fixed. The kernel keeps the dentry only if the
  mount confirms the old name, which would be a stale result once another client has seen the rename.
- The first version guessed the path argument of any unknown call. A core dump walks a path with the registers of the call that
  it interrupted, so the buffer of a `write` could have reached a server as a name. Only listed calls are read now.
- The permission check before a create was recognized by the frame `may_o_create`. That worked on Linux 7.3. On 6.18 a create
  took six reads instead of three, presumably because the function is inlined, and 6,300 creates/s were no gain at all. The
  mount now uses the system call's number.
- The kernel asks for the attributes of a file right after its create. The mount answers from the create's reply.

## Creates

For a while, a create took one round of reads and one flush, because its open was sent in the background. That was wrong: if a
failover delayed the open past another client's change and unlink, the descriptor showed old attributes. A create waits for its open
again, and the following figures are those of the removed variant. One thread went from 263 to 460 creates/s,
and 64 threads from 6,100 to 9,700. That includes 16 FUSE threads and replies from other threads than the client's, which were
not measured by themselves.

The goal of 10 times is missed, and was out of reach on this machine: 64 sync creates in flight by inode id, with no kernel and
no path, gave 28,500/s, or 4.7 times the release's mount. The rest of the gap is the mount's. Its CPU time per create rose from
0.22 ms to 1 ms, five sixths of it in the kernel. In profiles on a loaded machine, context switches and wakeups took about a third,
and reading stacks a tenth. FUSE over io_uring, which serves a request on the caller's core, is the next thing to try. An
operation that creates and opens would save one of the three log entries per file.

In a later profile of a development build at a load average above 100, `/proc` took about 30% of the mount's CPU time, nearly
half of that in `open` and `close`. Scheduling and wakeups took 26%, and no function of the mount reached 1%. The mount now
keeps those files open, reads the path with one `process_vm_readv`, and boxes each request's future. These were measured only
together: in three alternating runs of 19,200 creates, CPU time per create went from 355, 370 and 389 µs to 348, 309 and 320 µs.
Four or eight FUSE threads instead of 16 slept less often, but the noise of that machine hid any effect on the rate.

## Listings

With a timeout of zero, the kernel looks up every listed name again, so attributes in a listing would be wasted. Only a mount
with `--cache-timeout` returns them. It looks up the names of each reply in parallel instead of using the buffered page, which
could bring back a name that has since been unlinked.
