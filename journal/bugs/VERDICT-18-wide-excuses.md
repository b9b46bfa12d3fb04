# VERDICT-18: three checker rules excused more than documented

- **Found by** an independent review of the tests, by reading. A script then showed that one early timeout let the mutant
  `refusal-outlasts-backlog` pass.
- **Late refusals** skipped the liveness check if the shard had given any delayed result since their invocation. They now get
  that check, with its bound on the backlog. The evidence is kept per load process instead of per lane, which up to a
  sixteenth of all processes share.
- **`unjustified-refusal`** counted every operation without a result as pending for ever, in the whole lane. It now counts
  per process. A timed-out mutation counts until it is resolved, and any other failure until its shard has answered a later
  operation.
- **An immediate `unavailable`** was excused by any pending operation or earlier failure of its process. No recorded client uses the
  scopes of calls by path, so the only cause is a provisional mutation of the same client that times out while this mutation waits
  for it. The rule now demands that. Histories of earlier releases, which may record a refusal alike, also keep the excuse of a backlog.
- **Leaked subscriptions** were not counted in a simulated cluster with relays after any process had ended. The simulator now
  waits up to the 120 s in which relayed connections expire, and then counts.
- **Tests.** `checker/tests/histories/refusals.rs` and `tests/reproducers/simulation/timeout-disables-refusal-rule.py`. No
  shipped mutant leaks a subscription, so the third change has no test in the suite.
  A build whose relayed connections never expire passed 70 seeds with relays, so those seeds leave no such subscription.
- **With leases,** the mutant still passed 4 of 16 seeds: operations timed out at the end of the overload, it refused all later ones, and so no answer
  ended the excuse. The script had been set to `leases = "never"`. A failure now excuses refusals for at most 10 s after it and after the last fault. The
  script uses the default again, and requires a verdict other than `pass` on 16 seeds.
