# VERDICT-6: a full filesystem on an agent gave `violation`

- **Found by** an independent tester of the harness. A server that could not write its history exited, and the run reported
  `server-exit`.
- **Cause.** Every error exit without an injected disk fault counted against the service.
- **Fix.** Such a server exits with code 3, since its log may be unwritable too. The agent reports the new cause
  `RecordingFailed`, and the run ends with `error`. If the stream of the simulated drive fails first, the server loses its
  disk and exits with an ordinary error. The agent therefore asks the drive before it reports such an exit, and gives the same cause.
- **Tests.** `only_a_servers_own_failures_are_errors_or_panics` and
  `tests/reproducers/harness/full-agent-filesystem-is-a-violation.py`. `failed-drive-stream-is-a-server-exit.py` has the drive's case.
- **Cost.** `ExitCause`, which agents send, has a new last variant.
