# HANG-62: a failed flush did not end a server with a blocked read

**Found.** An independent tester of the store, by reading the code. With a read that never returns and a flush that fails, the
server of a disk file still ran after 20 s, without serving, and so was never restarted.

**Cause.** The event loop returned its error, and dropping the disk joined the threads of its commands.

**Fix.** After an error the server leaves its disk open, and the end of the process closes it. The file lock lasts until then, so no successor
overlaps a write in flight. A read that the kernel cannot interrupt still delays the exit.

**Test.** `store/blocked-read-keeps-failed-server-running.py`.

**Cost.** None.
