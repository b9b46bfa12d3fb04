# Loosened checks, and mutants on processes

A review of the journal listed checks that had been loosened after they failed, or that missed a mutant.

| Check | Result |
|---|---|
| The script of VERDICT-18 ran without leases. | Restored. The excuse that hid its mutant [now ends](bugs/VERDICT-18-wide-excuses.md). |
| `failover-test` passed outside state, and blamed starved nodes. | Fixed as [VERDICT-74](bugs/VERDICT-74-outside-state-and-starvation.md). |
| The final scan skipped the base tables that the drive had not written. | It now reads them if the base image has another modification time than when the run opened it. Silent decay of the host's disk in a table that no server reads is still seen only in one section of 32. It says nothing about the service. |
| A waiter that ends within 2 s is not `not-idle`. | Kept. The run has always waited, for much longer, until no shard had a waiter, and only then took the final statuses. So a waiter that ends by itself was never a violation, unless it began between those two steps, as in the handover of VERDICT-59. |
| `open-file-deleted` excuses an open of over 55 s, and jumps of a leader's clock. | Kept. A jump adds only its own length to that time. The leader no longer counts long jumps (LOSS-87), so this rule is looser than the promise, and no campaign would detect a regression of that fix. A client saves a handle within seconds, and the model then keeps the file without this rule. A client that fails to do so is flagged by any deletion in the first 55 s. |
| The promise audit misses `waiter-leaks-lock`. | **Still missed.** By the code, its waiters queue 100 ms after a rename began, when the holder is overdue and a waiter has no position to leak, and any later failover drops a leak. But one run each still missed it with final freezes, with a longer timeout of those waiters, and with a last waiter from the command line or from the library, the latter within 40 ms. So that is not the whole cause, and the audit is unchanged. `scenarios/locks/abandoned-waiter.scenario` detects the mutant. |

The audit's other missed mutants, of leases, allowances and ACLs, were not examined again. CI requires the simulator to detect each.

## Mutants on processes

Seven mutants passed the simulator's campaigns on processes. Those campaigns reach most of them only through the profiles of `[vary]`, and a run has one load process, so that
`client-pause` stopped the writers with the holders. With a campaign for its trigger, the unchanged checker detects each. Each campaign passed seed 1 without its mutant. The runs shared four busy cores.

| Mutant | Rule | Runs that broke it |
|---|---|---|
| `unlink-does-not-pin` | `open-file-deleted` | 3 of 3 |
| `lapsed-holder-not-recalled` | `stale-cached-read` | 3 of 3; none of 3 with dropped renewals instead of a pause |
| `new-leader-ignores-holders` | `open-file-deleted` | 2 of 3 |
| `cache-hides-provisional-mutation` | `client-order` | 2 of 5; one of the two also had an error of the overloaded machine |
| `grant-ignores-marker` | `open-file-deleted` | 1 of 3 |
| `backup-splits-transaction` | `wrong-restore` | 2 of 2, and 1 of 3 at 2,000 operations/s, which overloaded the other two |
| `staggered-backup-cut` | `inconsistent-backup` | None of 2, and 1 of 3 at 2,000 operations/s with 20 backups, which overloaded the other two |

Each campaign consists of the first block and its own. It ran as `flushline run FILE --seed N --mutant NAME`.

```text
store.preset = "tiny"
namespace = { files = 200, depth = { min = 2, median = 4, max = 7 }, directory_sizes = [{ entries = [1, 4], percent_of_files = 100 }] }
require = { offered_load_percent = 10, effective_faults_percent = 0 }
schedule = { max_attempts = 1, max_faulted_shards = 4, min_healthy_s = 0, power_off_s = 0.01 }

# unlink-does-not-pin
cluster.shards = 1
load = { clients = 6, ops_per_s = 1500, popular_read_percent = 95, popular_change_percent = 4, leases = "always", sync_percent = 100 }
faults = [{ kind = "drop", target = "cluster", message_types = ["lease-recall", "open", "statfs"], message_count = 1_000_000, at_s = 1, every_s = 5, duration_s = 4, count = 3 }]

# new-leader-ignores-holders
cluster.shards = 1
load = { clients = 6, ops_per_s = 1500, popular_read_percent = 95, popular_change_percent = 4, leases = "always", sync_percent = 100 }
faults = [{ kind = "drop", target = "cluster", message_types = ["open", "statfs"], message_count = 1_000_000, background = true, at_s = 1, every_s = 3, duration_s = 1.5, count = 4 }, { kind = "kill", target = "leader", at_s = 1.05, every_s = 3, count = 4 }]

# lapsed-holder-not-recalled
cluster.shards = 1
load = { clients = 102, connections = "isolated", ops_per_s = 1500, popular_read_percent = 98, popular_change_percent = 1, leases = "always", sync_percent = 100 }
faults = [{ kind = "client-pause", background = true, at_s = 2, every_s = 4, duration_s = 3, count = 3 }]

# grant-ignores-marker
cluster.shards = 1
load = { clients = 6, ops_per_s = 1500, popular_read_percent = 95, popular_change_percent = 4, leases = "always", sync_percent = 100 }
phases = [{ duration_s = 0.3, ops_per_s = 0 }, { duration_s = 0.5, popular_change_percent = 0, popular_read_percent = 100 }, { duration_s = 2 }]
faults = [
  { kind = "power-loss", target = "shard", flush_stall_s = 0.8, strategy = "lose-all", at_s = 0 },
  { kind = "drop", target = "shard", message_types = ["statfs", "lease-recall"], message_count = 1_000_000, background = true, at_s = 0, duration_s = 2.5 },
]

# cache-hides-provisional-mutation
cluster.shards = 1
load = { clients = 6, ops_per_s = 1500, popular_read_percent = 95, popular_change_percent = 4, leases = "always", sync_percent = 0, connections = "shared" }
faults = [
  { kind = "power-loss", target = "shard", flush_stall_s = 0.4, strategy = "lose-all", at_s = 0.5, every_s = 1.5, count = 6 },
  { kind = "delay", target = "shard", message_types = ["setattr", "setxattr", "create", "unlink"], max_delay_ms = 400, background = true, at_s = 0, duration_s = 10 },
]

# backup-splits-transaction and staggered-backup-cut
cluster.shards = 4
load = { clients = 30, ops_per_s = 400, sync_percent = 100, cross_shard_percent = 90, mix_percent = { rename = 50, create = 50 } }
backups = { count = 12, interval_s = 0.05 }
faults = [{ kind = "delay", target = "cluster", message_types = ["decision"], max_delay_ms = 50, background = true, at_s = 0, duration_s = 3 }]

```
