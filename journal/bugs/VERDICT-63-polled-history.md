# VERDICT-63: with external faults, a right `EDQUOT`, `ENOSPC` or backup was a `violation`

**Found by** an independent tester of the harness.

**Symptom.** With `schedule.external_faults`, the first `EDQUOT` or `ENOSPC` was a `wrong-result`, and a backup an `inconsistent-backup`.

**Cause.** In that mode the history has only the labels that the controller polls. The checker accepts these errors only after an event of the
leader, which no label had. It also required that a cut entry precedes the coordinator's reply, but a polled entry has the time of its poll.

**Fix.** The leader appends the errno to the label, and the controller records the event from it. So the rules for both errors apply as in any
other run. The time of a polled cut entry is no longer compared; the entry must still be in the committed log. All other rules that read the time
of an entry use it as an upper bound, or need records that this mode lacks.

**Test.** The three scripts `harness/external-faults-*-is-a-violation.py`.

**Rejected.** Taking the errno from the client's reply. A call that timed out has none, so the model would apply what the shard refused.

**Cost.** Two bytes in the log entry of such a call. Earlier releases read that label as `Internal`.
