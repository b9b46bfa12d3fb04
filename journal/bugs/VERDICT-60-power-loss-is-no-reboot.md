# VERDICT-60: a simulated power loss kept the boot id

**Found by** an independent tester of the harness.

**Symptom.** libmdbx with `MDBX_SAFE_NOSYNC` reported corruption in a crash test. It skips its rollback if the boot id is unchanged.

**Cause.** A check or a restarted node got new namespaces for mounts, processes, IPC and the network, but nothing else of a reboot. Nodes also shared
their monotonic clocks, their host name and `sync(2)`.

**Fix.** Each boot has a new boot id, a time namespace and overlays on `/run` and `/dev/shm`. The [specification](../../docs/spec/crash-test.md#a-reboot)
lists what a program can observe. Three parts were not obvious:

- libmdbx ignores a boot id whose file is not in procfs, and would then take a mere `kill` for a reboot. So the file that covers the id is the
  NIS domain name of the boot's UTS namespace, the only file of procfs with a free content of that length.
- A program may compare a file's time with the boot time. The wall clock has no namespace, so the power stays off until the next boot time is a later second.
- A seccomp filter hands each `sync(2)` of a failover test to the tester, which runs `syncfs` on the caller's node only.

Without root, checks use a user namespace. If that is impossible, a failed check that has opened the boot id is `inconclusive`.

**Test.** `harness/power-loss-keeps-boot-id.py`, `check_runs_in_a_new_boot`, `without_root_a_check_gets_a_new_boot_id_or_its_failure_is_no_violation`,
`each_boot_has_its_own_id_and_clocks_and_each_node_its_own_names` and `sync_flushes_only_the_disk_of_its_own_node`.

**Cost.** A crash test waits up to 2 s once, and each check has two more mounts. A power loss of a failover test lasts up to 2 s however short its
`duration_s`. Files that a command writes to `/run` or `/dev/shm` no longer reach the next command of a crash test.

**Rejected.** Clock offsets in nanoseconds would halve that wait. `unshare` takes whole seconds, and setting them in the tester needs a `fork` of all its memory for each check.

**Limits.** A `sync(2)` of a program outside the test still flushes all nodes, as the kernel's own writeback may. Kernel keyrings have no namespace.

**Found in the fix,** by an independent tester:

- A signal whose handler lacks `SA_RESTART` ends an intercepted `sync(2)` if it arrives before the tester has received the call. With a timer of 1 ms, a correct service lost keys within
  about six power losses. The kernel cannot close that window, but it numbers the calls. After a skipped number, a power loss flushes the node between the end of its processes and the
  crash, unless a later `sync(2)` of that node has. The test is `harness/interrupted-sync-is-a-violation.py`.
- Without root, `/run/user/UID` survived: `harness/user-runtime-directory-survives-reboot.py`.
