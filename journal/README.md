# Journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and the choice. An entry
describes the code at the time of its decision, and the pages in `docs/` describe the present product.

`bugs/` has one note for each bug that is fixed or was not reproduced, named `ID-slug.md`. The open bugs are in the
[known issues](../docs/known-issues.md).

## Replication and membership

- [What raft-rs does, and what it does not](raft-adapter.md). **Superseded** by [versioned-memtable.md](versioned-memtable.md), which removed the library.
- [Keeping the log for a member that lags](log-archive.md)
- [Failure detection and elections](elections.md). **Partly superseded** by [failure-detection.md](failure-detection.md), which shortened the timeout.
- [Faster failure detection](failure-detection.md)
- [The restart rule](restart-rule.md). **Partly superseded** by [membership.md](membership.md) and [availability.md](availability.md): a restart does not wait for every peer.
- [Membership changes and restarts without all voters](membership.md)
- [Serving from a majority while one disk may be old](availability.md)
- [Placing witnesses](witness-placement.md)
- [Snapshots on long and lossy links, and a drive that destages](snapshot-transfer.md)
- [Rebuilding a replica by copying tables](table-copy.md)
- [Leadership and health](leader-health.md)
- [Keeping the leaders spread](leader-balance.md)
- [Fencing abandoned histories](abandoned-histories.md)
- [Detecting a shard restored from an older copy](restored-shards.md)

## Sessions, transactions and the namespace

- [Placing new directories](directory-placement.md)
- [Reply records and replay](sessions.md)
- [Cross-shard transactions roll forward only](transactions.md)
- [Who decides a transaction, and in which order it prepares](transaction-routes.md)
- [Convoys after failovers](convoys.md)
- [Striped directories](striped-directories.md)
- [A default stripe count](default-stripes.md)
- [Paths in one round trip](paths.md)
- [One server core, and re-execution](server-core.md)
- [The changelog](changelog.md)
- [File locks](file-locks.md)
- [A contract for data servers, and a data directory](data-directory.md)
- [POSIX ACLs](acls.md)
- [Quotas](quotas.md)

## Storage and integrity

- [The store](store.md)
- [A memtable of versions, and ranges of entries](versioned-memtable.md)
- [Resident tables, and cheaper merges](resident-tables.md). **Partly superseded** by [cheaper-tables.md](cheaper-tables.md), which replaced the complete keys, and by [cold-reads.md](cold-reads.md), which replaced the threads.
- [Cheaper tables, restarts and bulk loads](cheaper-tables.md)
- [Reads of a cold leader](cold-reads.md)
- [Detecting gaps in the log](log-watermark.md)
- [Disk identity](disk-identity.md)
- [Repairing damaged key ranges](repair.md)
- [Giving up records without a good copy](lost-records.md)
- [Full disks](full-disks.md)
- [Backups](backup.md)
- [fsck without memory per file](fsck.md)

## Network and overload

- [Transport](transport.md)
- [A failover without 4,000 handshakes](datagrams.md)
- [Relays](relays.md)
- [Flow control](flow-control.md)
- [Fair shares of a leader](fair-shares.md)
- [Overload](overload.md). **Superseded** by the credits of [flow-control.md](flow-control.md).
- [Overload between shards](transaction-overload.md)
- [Woken tasks and new requests](woken-tasks.md)
- [Transactions on one name or one file](one-name.md)
- [Costs that grew faster than the work](linear-costs.md)
- [Hot directories in a large cluster](hot-directories.md)

## Clients and the mount

- [The length of a file's object is its size](object-length.md)
- [The client core](client.md)
- [A client that works in batches](client-batches.md)
- [The client's state for large backlogs](client-state.md)
- [Early copies, and the backlog of an outage](early-retransmission.md)
- [The mount](mount.md). **Partly superseded** by [lease-cache.md](lease-cache.md): it caches under leases.
- [The kernel's copies of attributes and parents](mount-kernel-state.md)
- [One state machine for the mount's view of the kernel](mount-state-machine.md)
- [Leases](leases.md)
- [The lease cache](lease-cache.md)
- [Path walks on the mount](mount-paths.md). **Superseded** by [mount-kernel-state.md](mount-kernel-state.md), which removed the prefetch.
- [POSIX results across two mounts](mount-races.md). **Partly superseded** by [mount-kernel-state.md](mount-kernel-state.md), which replaced the second node ids and the reading of stacks.
- [Import and export](import.md)
- [Imports of live trees and foreign listings](import-live-sources.md)
- [Integers in JSON](json-integers.md)
- [The C library and the Python package](bindings.md)

## Agents and operations

- [The agent's processes](agent.md)
- [Where the cluster map lives, and who rebuilds](cluster-map.md). **Partly superseded** by [machine-register.md](machine-register.md), which replaced the state lock.
- [One state machine for rebuilds, growth, gossip and balancing](control-state-machine.md)
- [A register with ballots for the operator's changes](machine-register.md)
- [Adding shards](adding-shards.md). **Partly superseded** by [machine-register.md](machine-register.md), which replaced the arbiter.
- [Commands that can be repeated](operator-commands.md)
- [Roles and rotation of secrets](secrets.md)
- [A credential for each client node](client-credentials.md)

## The disk model and crash tests

- [Crash states: exactly the reachable set](crash-states.md)
- [The default mix of sampling strategies](sampling-strategies.md)
- [Disk images and crash records](disk-images.md)
- [The link between a server and its simulated disk](disk-link.md)
- [Crash-testing other programs](crash-test.md)
- [Failover tests of other services](failover-test.md)

## The checker and the history

- [The checker](checker.md)
- [What the checker no longer trusts](checker-independence.md)
- [A checker that does not wait for slow operations](checker-scaling.md). **Partly superseded** by [checker-batches.md](checker-batches.md), which replaced the deferred reads.
- [A checker and a history that work on batches](checker-batches.md)
- [The checker under faults and a backlog](checker-under-faults.md)
- [A checker on the agents](distributed-checker.md)
- [The checks of leases](lease-checks.md)
- [Rules for protocol steps, snapshots and backups](step-rules.md)
- [Checks of the store, the backup and the agents](store-and-control-checks.md)
- [Checking a history whose faults come from outside](external-faults.md)
- [History streams](history-streams.md)
- [Loading and verifying 187.5 million files](final-scan.md)
- [A mutant that the check on nodes seemed to miss](truncated-test-history.md)

## Campaigns and reports

- [One fault scheduler for both drivers](fault-scheduler.md)
- [Conflicts without shared state](workload.md)
- [The initial namespace as a function](initial-namespace.md)
- [One driver, and verdicts that the harness can defend](harness-verdicts.md)
- [How a run ends](run-endings.md)
- [The size of a run directory](run-directory.md). **Partly superseded**: the column encoder is removed.
- [Reports that lead to a next step](report-advice.md)

## Simulation

- [The deterministic simulator](simulation.md)
- [Varying the simulator's callers, arguments and configurations](simulator-variation.md)
- [The scenario language](scenarios.md)
- [Shrunk limits, combined faults and long sweeps](shrunk-limits.md)
- [Long sweeps](long-sweeps.md)
- [Guided search against random seeds](guided-search.md)
- [Minimization and bundles](minimization.md)

## The quality of the tests

- [Checks that had been loosened](loosened-checks.md)
- [A second reading of the tests and promises that changed with the fixes since 8d901c25](review-of-fixes.md)
- [Running all tests together](test-scheduling.md)
- [Promise audit](promise-audit.md)
- [Seeded bugs](seeded-bugs.md)
- [Mutation testing](mutation-testing.md)
- [Review of the changes to tests and promises since `7c3aa55b`](review-of-test-changes.md)
- [What the restructuring cost in lines](restructuring.md)
- [A manual beside the specification](manual.md)

## Speed

- [What the fixes since 8d901c25 cost](cost-of-fixes.md)
- [Where the time goes](time-tables.md)
- [A run measures where its time went](time-report.md)
- [The cost of simulated drives and crash records](crash-record-cost.md)
- [Interfaces of the batch data path](batch-path-interfaces.md)
- [The leader's path of a request, in batches](leader-batches.md). **Partly superseded** by [hot-directory-leader.md](hot-directory-leader.md): readers also list, and see unsaved records.
- [The leader of one hot directory](hot-directory-leader.md)
- [Less work for the leader's main thread](leader-main-thread.md)
- [The speed targets that remain missed](speed-targets.md)
- [Throughput](throughput.md)
- [Taking work off the core thread](core-thread.md). **Partly superseded** by [leader-batches.md](leader-batches.md), which replaced the search threads.
- [The nightly's CPU time and healthy latency](nightly-cost.md)
- [The nightly on half the cores](half-the-cores.md). **Partly superseded** by [batch-interval.md](batch-interval.md): an idle server does not wait.
- [Batches only when CPU time is short](batch-interval.md)
- [The cost of generating load](load-cost.md)
- [The nightly mix at saturation](saturation.md)
- [A new leader with a cold cache](cold-failover.md)
- [A million operations per second with hot directories](million-operations.md)
- [Provoking and proving the three scale failures](scale-failures.md)

## Measurements of earlier commits

- [Baseline](baseline.md)
- [The acceptance runs](acceptance.md)
- [Campaigns on separate machines](real-machines.md)
- [Sixteen times the customer's size](scale-out.md)
- [Earlier measurements](earlier-measurements.md)
- [Measurements of releases 0.1.0 and 0.2.0](release-measurements.md)
- [Measurements of several commits up to `8cea658c`](mixed-commit-measurements.md)
- [The audit after the correctness fixes](audit.md)
- [What the correctness fixes cost](cost-of-fixes.md)
