# SECURITY-46: a permission check combined the mode and the ACL of different states

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** While another client ran `setfacl -b`, a member of the owning group truncated a file or opened a FIFO, although it had no permission before or after.
  The first `setfacl -m` of a file could do the same.
- **Cause:** A check of the kernel is a getattr and a getxattr. It takes the mode from its copy of the inode, and the ACL from a cache. Every thread's replies
  replace both, so the mask of one state became the group's permissions in another.
- **Fix:**
  - The mount expires the inode before each reply with an ACL. Linux then does not cache that reply, so every check gets its own.
  - It reads the mode, the owner and the ACL together, with [`get_acls`](SECURITY-47-setfacl-gave-mask-to-group.md).
  - An ACL decides without the mode. So if there is none, and the kernel may have taken the mode of another state, the mount replies with the three entries of the present mode.
  - If the kernel has another owner or group than that state, the mount refreshes the kernel's copy and reads again.
  - An expiry also discards pending replies with attributes. If the kernel would learn of a change only from one of those, a refresh precedes it.
- **Rejected:**
  - Answering from the state of the thread's getattr. `fstat` and `fgetxattr` send the same requests, so that is [WRONG-109](WRONG-109-mount-guesses-acl.md), and the mode may be another thread's.
  - `ESTALE` after a change. The kernel repeats a call only once, and none on a descriptor.
  - Mounting without `default_permissions`. Nothing would check a FIFO or a socket.
- **Cost:** One more system call of the mount for each check of another user's inode. An `fgetxattr` after an `fstat` and a change of the mode can return three entries instead of `ENODATA`.
- **A wrong first version:** It waited for a refresh between its read and its reply, which is when changes reach the kernel. A few calls of `access` in each second then combined an old mode with a
  new group. The wait now precedes the read, and only a group that was recorded before the wait counts as the kernel's: without that, 2 of 10 runs of the test had a wrong grant. A tester then found that it repeated the read for owners that did not matter to the caller, until `ESTALE`, and that it
  returned an ACL with an empty mask, which Linux ignores (`mount/open-fails-during-harmless-change.py`).
- **What remains (WRONG-125):** The kernel reads the inode's group after the mount's last reply, without a lock, as it does on ext4. If the mode or the ACL and then the group change while the caller waits for a core,
  it combines the old permissions with the new group. Callers of the lowest priority on a busy core show that, also without this fix. The kernel does not
  report the end of a check, so the mount could only delay every new group by a guessed time. That was not built. It affects `access`, `chdir`, FIFOs and sockets. The service checks all other calls again, now
  also each truncation by path.
- **Tests:** `mount/acl-removal-lets-group-truncate.py` is the original case. `mount/permission-checks-use-one-state.py` has three sequences of changes on five kinds of mount.
