# CRASH-2: an unwritable log stopped the process

**Found.** Independent testers of the store and of the mount. On a full filesystem every server exited with 101 at its next log
line and at each restart, and a mount whose standard error was full or a closed pipe aborted at its first warning.

**Cause.** The log subscriber reports a failed write with `eprintln!` on the same stream, and that macro panics. So did every
`eprintln!` and `println!` of the commands, and the line with which an agent announces its address. An agent also started no
server whose log it could not open.

**Fix.** The subscriber no longer reports its own errors. The binary shadows both macros, so that no later use can bring the panic
back: a diagnostic line that cannot be written is discarded, and a line of standard output fails the command with exit code 4 once
it has finished its work. A server whose log cannot be opened starts without it.

**Test.** tests/unwritable_output.rs, and in tests/reproducers: store/full-host-log-line-panics-server.py,
 mount/unwritable-log-aborts-mount.py.
