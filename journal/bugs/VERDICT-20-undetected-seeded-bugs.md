# VERDICT-20: seeded bugs gave `pass`

- **Found by** developers, by [seeding bugs](../seeded-bugs.md) and by [mutation testing](../mutation-testing.md).
- **Method.** None of these bugs is a shipped mutant, since a new profile would change the meaning of every seed. Each was patched into
  a build, which then gave the violation in the last column. The unpatched build passes.

| Gap | Cause | Fix | With the patch |
|---|---|---|---|
| A second vote in one term | No run restarted a voter while a request of its last term was under way. | `scenarios/membership/vote-after-old-disk` | `wrong-election` in 6 of 6 rows |
| A stale path through a stripe | The tree of the path operations had no striped directory. | `load.striped_path_percent` and `scenarios/stripes/paths` | `wrong-result` in 2 of 2 rows |
| A vote without data, on processes | Only the simulator ran the [audits](../step-rules.md). | A server that records its history runs them too, and records `AuditFailed`. | `wrong-election` from the scenario `voter-without-data` and from `check` |
| An early confirmation of a membership change, on processes | The same | The same | `wrong-membership` in a campaign with `replaces_member` |

No workload sent the operations of the mount. With `load.mount_call_percent`, the checker rejected every successful `get_deleted`.
It also lacked `replace_expected` and `rmdir_expected` where it treats renames and removals specially.
`servers_and_model_agree_on_the_calls_of_a_mount` is the test. Both new keys are 0 by default and then draw no random number.

- **Cost.** `ServerEvent` has a new last variant.
- **Open.** The [third sample](../mutation-testing.md#the-third-sample) had 24 survivors among 60 mutations. A survivor needs a patched build, so CI has no
  expected failure. To see one, replace `&&` by `||` in `VerificationServer::handle_request`. At `5895b70c` all 924 cases of `scenarios/` and
  the seeds 0 to 149 then pass, while `disk_is_not_erased_while_its_peers_lack_a_good_copy` fails. Only `sim` checks the time of pre-votes, which cannot lose data.
