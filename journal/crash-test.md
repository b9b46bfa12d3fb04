# Crash-testing other programs

Testing a program on `disk serve` took 40 to 50 lines of glue, and checked 3 to 5 states per second, because each state
needed its own run of the workload. `crash-test` records one run and derives every state from that recording.

## Where to cut

Between two flush completions, writes only add states. So the only instants worth testing are the last ones before each
completion. They also have the most acknowledgements, which makes the check strictest. A state in which the flushed disk
keeps everything belongs to the next window too, and is skipped in the earlier one.

The first version gave each window its whole share of the budget in order, and found Valkey's loss in the last window after
822 states. A first pass over the extremes of all windows finds such failures within two states per window.

## Cleaning up

| Option | Result |
|---|---|
| Unmount from a signal handler | SIGKILL leaves mounts, loop devices and servers. Not built. |
| One mount namespace for the whole tester | Its exit would unmount a file system whose disk its own dead FUSE threads serve. Not built. |
| Namespaces per command, ended by the parent's death | Chosen. A network namespace per command also lets checks use fixed ports in parallel. |

A check that fails beside other checks is run again alone before it counts, since a shared resource or a loaded machine must not
produce a violation.

## Writeback after the workload

The recording first ended with the workload. So `echo new > next && mv next file` passed a check for an empty `file` in "all"
of its 2 states, because nothing had left the page cache. With `sleep 7` appended, it failed: ext4 had committed its journal.

| Option | Result |
|---|---|
| Wait for the kernel's timers | It would add over 30 s to every test. Not built. |
| `syncfs` alone, or recording the unmount | Both write the data before they commit the journal, which should hide the bug. Not built. |
| `fsync` of the root directory, then `syncfs` | Chosen. Any process may make these calls, so the states are real. It finds the bug in 5 states on ext4, and also on XFS. |

The last window is then fully flushed, so a small budget now favours the window after the last acknowledgement instead.
