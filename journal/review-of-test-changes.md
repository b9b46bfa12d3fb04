# Review of the changes to tests and promises since `7c3aa55b`

Reviewers read every change to an existing test, scenario and campaign, and every change to `docs/`, and compared the latter with the
promises of `7c3aa55b`. The first review covers the tests up to `ca7849c4` and the manual up to `f9bff599`. A reviewer who had written none of the
later changes [read those](#later-changes).
"Ran" marks a result that was seen. The others come from reading.

## Weakened, and restored

| Change | Finding | Now |
|---|---|---|
| Rust tests replaced the scripts of CRASH-1, HANG-13, HANG-14, HANG-36, OTHER-2 and SECURITY-9, and one script of LOSS-1 was deleted. | The replacements have neither the real processes nor the load. | The seven scripts are back, and pass (ran). |
| `transfer_that_awaits_a_format_does_not_block_the_checkpoint_of_a_repair` got an earlier precondition. | It passed with all three rules removed that release a pinned snapshot (ran). | It has its old precondition again, and a time limit. |
| Two scripts of HANG-24 lost their limit of 10 s. | They accepted the regression HANG-43. | They have the limit again, as expected failures. |
| `stale_dentries.rs` accepted `ESTALE` below any moved ancestor, and `EINVAL`. | It no longer required either result. | It requires one result for each call. |
| The reproducers counted a failed command or `assert` as a missed trigger. | A regression could be repeated away, or pass as a missed race. | Such a failure fails the test at once. |
| The simulation campaign had eased settings. | See [OTHER-12](bugs/OTHER-12-eased-test-settings.md). | All are restored, except in two profiles. |

## Weakened promises

| Document | Exception that it gained | Bug |
|---|---|---|
| `replication.md` | A nearly full shard rebuilds a follower only once its load falls. | [HANG-61](bugs/HANG-61-loaded-full-shard-never-rebuilds.md) (ran) |
| `import.md` | An import cannot resume in its last steps. | [OTHER-39](bugs/OTHER-39-killed-import-leaves-root-incomplete.md) (ran) |
| `disk-model.md` | Older kernels join two writes inside a sector. | [VERDICT-29](bugs/VERDICT-29-joined-writes.md) |
| `replication.md`, and the model of eras | After a restore, a leader with damage and a resumption rely on sampled hashes. The model has a counterexample for each, and omits both cases. | LOSS-22 |
| `client.md` | The mount read its callers' system calls. | OTHER-30 |
| `client.md` | A path waits for a shard that it does not need. | HANG-24, HANG-43 |
| `client.md` | Further results that the kernel decides alone. | WRONG-14, WRONG-17, WRONG-18, OTHER-17 |
| `limits.md`, `operations.md`, `store.md` | A session can end after a pause, a call in doubt holds its window, a restored shard serves after 1 s, and damaged log tails lose an entry. | OTHER-3, LOSS-4, LOSS-28, LOSS-21 |

The [known issues](../docs/known-issues.md) say which of these are still open. Three further changes are costs of fixes, and keep
the promise's purpose: a failed `close` is repeated in the background, a far-ahead ctime of a striped directory lasts until the
next touch, and `discard-damage` needs a leader.

## Justified

| Change | Reason |
|---|---|
| HANG-3's script tolerates `ENOSPC` for 3 s, and `semantics.md` says why. | A follower's report of low space expires after 0.7 s, as it did before. No promise says when refusals end, and the bug's `ENOSPC` never ends. |
| The control model's rule for HANG-40 | It still both requires and forbids each cancellation. The old rule would cancel without end now that a move is bound to its requester. It mirrors the implementation, so the scripts of HANG-16 and HANG-40 are the independent check. |
| ext4 with 512-byte sectors has no metadata checksums. | The old script demanded that a torn superblock mount, which `disk-model.md` already denied. The new test checks every fsynced file. |
| `released_data.rs` writes a `report.json`. | The archive omits the report, which every finished run has. The compared summary is unchanged. |
| The leader's append fallback doubled. | No test changed. An acknowledgement now awaits two durable writes, and `replication.md` has the new time. |
| `resume-elects-stale-replica.py` probably misses `min_position`. | `forced_replicas_wait_for_the_most_advanced_one` fails without that rule (ran). |
| The script that found `explore` ignoring a mutant went from seed 8 to 53. | The seed only selects the trigger, and the assertion is unchanged. On `7c3aa55b`, 3 of 300 seeds reach the trigger, and `explore` fails in each, as it must (ran). Today none of them does, so the guard is `exploration_of_a_scenario_fails_only_with_its_mutant`, which searches for its seed. |
| `interrupted_command_opens_no_shard_and_its_repetition_continues` has another fault. | An unwritable log no longer stops a server. The assertions are unchanged. |
| Client tests of timed-out provisional mutations, evictions and resumed imports; `races.rs` and `mount.rs` | The old ones asserted the bugs or retried calls. The new ones are stricter. |
| The scripts of OTHER-44, HANG-60 and WRONG-42 accept a refusal, or have other steps than their finders'. | Each refusal says what did not happen, and each success is verified. The omitted variant of HANG-60 with one replica passes (ran). |
| The script of LOSS-18 removes empty `disks/` directories. | Without that, `cluster up` refuses those machines and names the file to delete (ran). It cannot tell them from absent volumes. |
| The script of LOSS-23 no longer demands a refusal, and a scenario expects a wait. | `operations.md` says that restoring all shards from one copy serves. The new scripts check the ids instead. |
| `mkdir_finds_a_moved_directory_during_a_rename` was deleted. | Its fix was undone, and WRONG-34 is an expected failure again. |

## Later changes

| Change | Finding |
|---|---|
| The scripts of HANG-87 and LOSS-50 | They equal their finders', apart from the header and one printed line. |
| The script of HANG-82 | It is stricter than its finder's: a client that saw the copy must find the leader too. |
| The script of SECURITY-24 omits its finder's variant with one machine down. | That variant is the remainder of SECURITY-23, whose row names it. |
| HANG-27's script went from five seeds to three others. | The five old seeds pass too (ran). |
| The script of `explore` went from seed 8 to 53. | On `7c3aa55b` seed 8 misses the trigger and seed 53 passes. Today both miss it, and `exploration_of_a_scenario_fails_only_with_its_mutant` fails without the fix (ran). |
| HANG-26's script has slower disks and creates. | Its old workload is the ordinary test `contended-renames-time-out-on-fast-disks.py`. |
| `run_seed` has the runner's timeout instead of 170 s, and OTHER-1's preparation is checked for progress instead of within 90 s. | Both are limits of wall time that no verdict uses. |
| The scripts of HANG-42 and WRONG-54 have other preparations. | Their verdicts are unchanged. |
| OTHER-52's script is a race. | Slightly weaker: a regression that it reaches still fails, but an unreachable trigger no longer does. |
| LOSS-13's script accepts one `ESHUTDOWN` from its open instead of from a `stat` before it. | Its verdict is unchanged, and it fails on `7c3aa55b` (ran). |
| SECURITY-23's script waits for the isolated machine to restart its servers. | It now tests the fix. The time before that is another expected failure. |
| LOSS-54's script waits 30 s instead of 3 s for the rollback, and OTHER-66's has the default timeout. | Both still fail without their fixes, and OTHER-66's original passes (ran). |
| The scripts of LOSS-24, WRONG-66 and HANG-90 got other workloads with their fixes. | The earlier workloads pass, and the new ones fail without the fixes (ran). |
| The script of VERDICT-44 | It missed its race in both runs without the fix, so `partition_remains_and_machine_outage_is_removed` is the guard. |
| The fix of HANG-90 delays a campaign's next fault until a voter has the entries after its snapshot. | No test setting changed, and `campaigns.md` always required every replica to have caught up. But only crash points and faults with several steps still reach that period, in which a real restart costs another snapshot (HANG-28). |
| HANG-95's script needs five slow calls of five, instead of one above 2 s. | The bug delays every call, and the script fails without the fix (ran). |
| The scripts of LOSS-57, HANG-96 and OTHER-68 got longer timeouts with their fixes. | They also pass with the shorter ones, and still fail without the fixes (ran). |
| OTHER-12's expected failure has another campaign. | Its old seeds no longer fail, and the bug remains. |
| `replication.md`: throttled mutations can time out. | It is HANG-88. |
| `import.md`: PATH must belong to a caller other than root. | Such an import failed before too (OTHER-53). |
| `import.md`: the source's clock must not be behind. | It hid a remainder of LOSS-24, which now has a test (ran). |
| `client.md`: two exceptions for a mount that may not search the root, and for Linux 5.10 | They are WRONG-71 and SECURITY-26, which have rows again. |
| `machines.md`: changes need a running cluster and a majority. | A cost of the fix of WRONG-19, with an upgrade step. |
| `protocol.md` still let an expired provisional mutation end its session, and `semantics.md` denied that a workload sends the mount's operations. | The code keeps the stronger statements of `limits.md` and `workload.md`, so both pages were corrected. |

The unit tests of HANG-89 and WRONG-56, and the test of LOSS-47's merge, fail with their fixes removed (ran).

Independent testers read the last changes:

| Change | Finding |
|---|---|
| The script of LOSS-58 omits the final return of the disks. | It is at least as strict, because it rejects any confirmed create, and it fails without the fix (ran). |
| A case of `unfinished_promotion_resumes_with_the_voters_that_have_the_most_advanced_log` expects the previous voters. | The old expectation was LOSS-59. |
| The audit's control for stale reads contradicts the final state, instead of repeating a lookup. | The old one could be valid in a short history, and then failed the test. The new one is as strict about staleness, but mostly tests a stale `ENOENT`. |
| OTHER-12's campaign, and `volume_support.py` | Both are right (ran). OTHER-12's script is a race, and does not check the cause of its violation. |
| VERDICT-51 has only a unit test, and the second change for VERDICT-50 has none. | Weaker than their finders' scripts. VERDICT-53's script runs in a PID namespace, where the server at least exits with 3. |

Three simulator tests passed at `122832d0` only with their seed, and the [batching client](client-batches.md) changed the order of messages.
Someone who had not written that client ran the first two on `122832d0`.

| Change | Finding |
|---|---|
| `a_burst_of_cross_shard_renames_causes_no_timeout` needs 87.5% of the load on each of four seeds, instead of 90% on one. | The old client reaches 90% on 3 of seeds 1 to 12, and both clients average 89%. The limits on timeouts and recovery are unchanged. The old client is below 87.5% on two of those seeds, so the test can still fail by chance. |
| `delete_job_removes_every_file_across_failovers_and_client_deaths` has a phase of 15 s instead of 10 s, and eight seeds. | It asserts counts, not speed. The old client fails seeds 5 to 7. No stall is the cause: with 15 s all eight pass, and their slowest call takes 1.07 s, of which the outage is 1 s. |
| `partition_and_quorum_loss_yield_their_stall_samples` accepts a snapshot after its power loss, but not after its partitions, and compares the coverage with that. | `122832d0` installs such a snapshot on one of seeds 1 to 16. |

The [versioned memtable](versioned-memtable.md) changed the number of disk commands, and so the random draws of these tests.

| Change | Finding |
|---|---|
| `commits_do_not_wait_for_a_heartbeat_when_either_follower_fails` requires the entry on the other follower within 9 ms, and less than 1 ms after that in which no disk works on it, instead of its commit within 15 ms. | The commit awaits two durable writes with a p99 of 8 ms each, and took 17 ms with the new draws. The new bounds have no random part. The second was added after a review found the first alone too weak. |
| The consensus tests compare a replica's records once it has the oracle's position, not only its LSN. | A fenced disk had reached the same LSN in an abandoned term, and was still waiting for its snapshot. |
| The store's model test accepts an abandoned install, if the log was full during it. | `begin_install` documents that. It needs a refused reservation as well, which no seed had drawn. |
| LOSS-8's script rewrites one file 5,000 times before its fault. | Otherwise the log's archive replaces the snapshot that it must interrupt. |
| HANG-97's script is an ordinary test. | Its seed no longer reaches the bug, so the store has a test that does. |

The [register](machine-register.md) and the [stricter rule for effective faults](bugs/VERDICT-56-fault-without-effect.md) replaced behaviour that these tests
relied on. Their author made the changes and wrote this table.

| Change | Reason |
|---|---|
| `corruption_never_reaches_a_majority_of_a_shard` requires six effective faults with three or five replicas, and none with one. | A sole replica is never corrupted, so that run is now inconclusive by default. |
| The scripts of HANG-77, 87 and 96 and of LOSS-10 and 34 interrupt `add-shards` between the steps of its decision. | The state lock and the placement on one machine no longer exist. They therefore no longer reach the code for conflicting placements. `upgrade-keeps-member-on-removed-machine.py` writes a member on a removed machine. |
| `failed-drain-overrides-later-return.py` and `failed-setting-overrides-its-reversal.py` interrupt the command instead of filling filesystems. | It now succeeds on full filesystems, which the other scripts of WRONG-50, 58, 66 and 73 check unchanged. |
| `change_that_nothing_can_store_fails` also makes the register unwritable, and then requires that the register alone keeps a change over a restart. | A change no longer needs `placement.toml`. |
| WRONG-53's script begins its partition once the first machine has accepted the change. | A write of `placement.toml` now follows the decision. |
| HANG-60's script runs `force-drain` first. | The end of a drain needs a majority, which changes a documented promise. |
| LOSS-52's script expects the advice to pass an id, and accepts that the removed machine's own name changes nothing. | It still requires that no repetition removes the second machine. |
| WRONG-74's script counts one more column, and two scripts downgrade format version 3 instead of 2. | The output and the files have changed. |
| `every_mutant_breaks_its_promise_within_500_seeds` does not check a history for the register's two mutants. | The simulation of a component has none. They must still be detected within 500 seeds. |

These changes came with the [test runner](test-scheduling.md), the leader's batches and the checker's batches.

| Change | Finding |
|---|---|
| The scripts of HANG-36 and HANG-52 keep their disks on a private tmpfs, instead of running alone on real files. | A second reader found their workloads and limits unchanged. Faster flushes make the limit easier, but their author saw each still fail 3 of 3 times without its fix. |
| `only_valid_requests_are_queued` no longer passes a truncated request, because the core now decodes requests. | That was weaker. `truncated_request_in_a_datagram_is_ignored` restores the case against a real server. |
| The browser test has 180 s for each browser instead of 60 s for each page. A test in `tests/` reserves one to four cores by its measured use, instead of four. | A second reader accepted both. The timeout only ends a hung browser. A smaller reservation gives a test less CPU time, so it can cause a failure but hide none. |
| The test of damaged streams accepts format version 3. The unit tests of the checker's deferred reads are replaced by tests of its versions. On one machine too, final scans are compared by a sum first. | A second reader found that the test of streams still requires every flipped bit to be detected. Another accepted the rest. The test of versions compares 349 earlier states, with five pages each, in memory and in the file, although by one random sequence where the old one was exhaustive for three changes. Each history that breaks a rule of the scan is also checked from files, through the sum, and must give the same report. |
| Five tests that disturb a snapshot transfer set its window to the former 8 chunks, because a transfer is now too short for them. Their assertions are unchanged. | A second reader accepted this. Those five cases do not run at the default window. |
| The test of deferred appends bounds the time in which no disk works. | A second reader found that it still detects a wait for a heartbeat, but no longer bounds the whole commit at 15 ms. |
| OTHER-11's row was removed when its script passed at delays of 60 ms. | The bug remains at 50 ms, so the row is restored with a second script. A second reader found the first script's seeds and limits unchanged. It would also pass if no leader ever handed over, but all 40 seeds do so within 3 s (ran). |
| WRONG-5's script damages its marker only in a data block. | It failed once in CI with `ENOENT` for its directory. Blocks end near the marked name, at a position that depends on the order of the creates, and the index of a table repeats the last name of each block. Damaging the index on purpose gave the same failure twice, and `discard-damage` reported the lost names of `/` correctly. A second reader accepted this: the block that the bug needs is still damaged on all three replicas. |

These changes came with the [client's state for large backlogs](client-state.md).

| Change | Finding |
|---|---|
| `large_session_expires_operations_on_time_without_a_retry_scan_per_deadline` expects five bursts of 32 retransmissions, one for each scan, instead of three bursts of any size. A silent shard now gets 32 per scan, so older requests are still due at the first two. | A second reader found it stricter, because it now fixes the size of each burst. A scan for each deadline would still fail it. |
| `deep_paths_need_few_shards_and_files_stay_balanced` has four more trees, and bounds the worst shard of each instead of the mean. The test of the fallback gives the root 16 subdirectories instead of one, since only then does a directory leave it. | A second reader found it stricter, because the worst shard bounds the mean. |
| `evicted_grant_session_is_replaced_and_a_failed_grant_fails_its_waiters` names the shard of its mkdir, because an automatic id now begins with queries. A third of the random mkdirs follow the new [placement](directory-placement.md) instead of a hash. | A second reader accepted this: its assertions concern the grant, and are unchanged. |

These changes came with the [checker under faults](checker-under-faults.md).

| Change | Finding |
|---|---|
| `accesses_since_an_old_prepare_need_a_file` delays the decision, because the checker now keeps no access for a decided transaction. It still requires a file after 20 s and none after 2 s, and gains the decided case, which must need none. | A second reader accepted this: CRASH-4 concerns an unresolved prepare, which the test now has. |
| `every_mutant_breaks_its_promise_within_500_seeds` continues with the next detecting seed if the nodes report a violation of another promise that ends re-execution. In one seed `setattr-skips-stripes` broke `missing-participant` first, and `wrong-result` 63 ms later on another shard, which only some windows reach. | A second reader found it slightly weaker, and accepted it: a skipped seed must still end in a violation, and a later one must name the right promise in every window. |
| `crash_records_survive_mutations` wraps its mutated content in an LZ4 frame, and the test of the cores' times no longer asserts a count of busy cores. | Records have format version 3, and the replay uses the idle scheduling policy instead of that count. A second reader accepted both: the mutated content and the checksum are as before, and the count's function is deleted. |

These changes came with the overlapping faults of [failover tests](failover-test.md).

| Change | Finding |
|---|---|
| `invalid_test_is_refused_with_its_key` rejects `shards` instead of `at_s`, which a failover test now accepts, and has four more cases. The etcd test sets `catch_up_timeout_s` to the former default of 3 s. | Not yet checked by a second reader. |
| The check of `concurrent_writes.py` reads the middle byte of each write instead of its first. | Not yet checked by a second reader. |
| `disk serve` exits with 3 after two long writes that meet inside a sector if they are asynchronous, or come from a loop device or an untraceable writer. It told them apart before, but kept nothing in flight. | Not yet checked by a second reader. |

These changes came with the [witnesses](availability.md).

| Change | Finding |
|---|---|
| Scenarios with several shards of three replicas run with two witnesses for each, which is the new default. Their lines are unchanged. `vote-to-deposed-leader.scenario` sets `placement.witnesses=0`, because its deposed leader must not learn of its successor. | A second reader found that CI no longer runs these scenarios without witnesses, as a cluster on up to three machines runs. All 564 cases of the 63 files pass that way too (ran). |
| HANG-28's expected failure tries 32 seeds instead of 8. Of the seeds 1 to 30, four show the bug at `e45b56b8` and three show it now, none of them among the first 8. | A second reader accepted this: more seeds only make an open bug easier to show. |
| The golden lines of `RestartResponse` have its new last field, within wire version 5. | A second reader accepted this, because no release sends version 5. The lines of admin and server messages changed within it too. |
| Three profiles with witnesses take 4.4% of the seeds of `simulation.toml`, all of which had no profile. Half of the random campaigns with three replicas get witnesses, by a last draw that changes no other. | A second reader accepted this: the profiles are appended, and the draw is the last. |

These changes came with the [placement of witnesses](witness-placement.md).

| Change | Finding |
|---|---|
| `jitter_varies_due_times_and_placement_groups_replicas` expects a machine's two replicas and its witnesses, all of different shards, instead of two targets in all. | A second reader found it as strict. |
| `faults_hit_whole_machines_and_domains_and_the_leaders_return` expects 2 and 4 witnesses beside the 3 and 6 replicas of a machine and a domain. | A second reader found it as strict. |
| Fifteen scripts pass `--max-witnesses 0`, which gives them the cluster that they had before. Each needs a spare machine without a server or a disk, a shard that only `cluster resume` starts, or the cluster of an earlier release. | A second reader ran them without the option. None showed a fixed bug again, and seven stopped at a precondition, mostly a machine without a disk. So those seven bugs are not tested with witnesses. `grep -rl max-witnesses tests/reproducers` lists them. |
| HANG-60's script passes `--max-witnesses 0` too. It kills two of four machines at once, one of them without a replica, and expects the shard to serve. | A second reader confirmed that it fails without the option, and added the change to the changelog. **The promise has changed:** by default that machine now has the sole witness, so the shard stops until one returns or `cluster resume` runs. |

These changes came with [the archive on followers](log-archive.md).

| Change | Finding |
|---|---|
| The golden lines of `Append` have its new last field, within wire version 5. | A second reader accepted this, because no release sends version 5. |
| Tests and examples call `append_range` and `apply_range` instead of the removed wrappers for one entry. The test of resident tables no longer seeks, because they have no seek of their own, and also uses equal hashes. | A second reader found the lookups' assertions unchanged, and the seek deleted with its function. |

These changes came with the [leader's lookup batches](leader-batches.md).

| Change | Finding |
|---|---|
| The store's simulation fills a `LookupBatch` instead of calling the removed `prefetch_records`, and leaves it selected for the later steps. | A second reader accepted this: the oracle's assertions are unchanged. |
| The simulator's CPU costs are lower, so `cpu.slowdown` rose in three campaigns of `sim/tests/overload.rs`, three reproducers and `long-rename-storm.toml`. Each new value gives its mix the old [saturated rate](leader-batches.md#the-simulator) within 3%. | A second reader accepted this. The slow shard of `overload.rs` completes 69,860 operations of an overload before and 70,392 after (ran). Nobody has rerun the reproducers without their fixes. |
| The test of killed commands accepts that a repeated `add-shards` reports that another command opened the shards. It now requires more shards than before, all open. | It failed once that way, with the shard open. A killed command's accepted proposal cannot be told from that of a running one, and two commands must not both report the same shards. A second reader found it weaker in one case, and stricter in the count. A script that repeats `add-shards` can get exit code 4 although its shards are open, and a third attempt then adds more. |
| HANG-92's script treats a missing `rotation.toml` as a missed race. | It once killed its machine before the rotation had begun, and ended with an exception. Its other precondition is unchanged. A second reader accepted this: it changes only a precondition. |
| `file_locks_are_refused_unless_they_are_declared_local` is replaced by `tests/mount/file_locks.rs`. | **The promise has changed:** [locks](file-locks.md) now work across mounts, and `--local-locks` is gone. The new tests compare 1,500 random lock calls with a local filesystem. A second reader found them stricter: each result must equal the local one, and each kind of lock must both succeed and conflict (read). |
| The tests and the simulator profile of large prepares set the limit `overflow_xattr_bytes`, and the backup tests expect version 2. | Large extended attributes have left the inode's record, so only that limit still gives these workloads their large prepares. No assertion on prepares changed. A second reader accepted the reproducer's change (read). Another found the rest as strict: `prepare_sizes.rs` runs its imports with and without the limit, and the golden manifest of version 1 must still load (read). |

This change came with [leases](leases.md).

| Change | Finding |
|---|---|
| A shard that begins an era delays changes for 2.2 s, because the abandoned history may have granted leases. `a_restored_shard_stops_until_the_operator_accepts_the_loss` now waits that long before its mkdir, and newly requires a read at once. `a_new_era_delays_every_change_for_one_lease` bounds the delay. | A changed promise: the first change after a restore used to succeed at once. A second reader accepted this: the assertions on the ids and the removal are unchanged, and the wait is exactly one lease. |

These changes came with [the checks of leases](lease-checks.md).

| Change | Finding |
|---|---|
| The promise audit's check of `barrier` allows a client with leases to answer a read, or on a path interface to fail, during the first 2 s of an outage. | **The promise has changed** for cached reads only. Half of the library's sessions now use no leases and keep the old check. Three new negative controls show that it still rejects their reads, a later cached read and a failed create. A new test freezes a shard and requires both mounts to stop answering after one lease. A second reader accepted this (read). |
| `clients_replace_a_dead_relay_within_one_second` and `delete_job_removes_every_file_across_failovers_and_client_deaths` set `load.leases = "never"`. | Loads now use leases by default, so this keeps their workloads and limits as they were. With leases, the slowest operation of the first took 1.4 s, and the dead holders of the second delayed its job by 2.2 s. A second reader accepted this, and noted that no test now bounds those two times for the default. |
| The fault `abandoned-history` isolates its shard 2.2 s longer before the first power loss. | Its precondition is that the abandoned entries hold no operation. A change that waited for a lease broke that, which made seed 139 inconclusive. A second reader found it as strict for its purpose: the later steps and the checks are unchanged (read). It never abandons a change that waited for a lease. |
| A scenario's load uses no leases unless it sets `load.leases`. | That keeps the existing scenarios as they were. Those in `scenarios/leases/` set it. A second reader found them as strict: only the base campaign changed (read). Only those four scenarios run with leases. |
| The model requires write and search permission from one entry of an ACL to add or remove a name. | The service, the manual and the model all accepted them from two group entries, and ext4 refused that. The model was changed from the manual, by a reader who wrote neither the service's fix nor its test. A second reader found it stricter with an ACL, and equivalent without one (read). |
| The tests of mutants run those of leases on `simulation-leases.toml`. | The limit of 500 seeds and the check on several nodes are the same for them. A second reader found them as strict: only new mutants use a campaign of their own, including those of ACLs, size reports, the changelog and locks (read). |
| The simulator profile "timeouts" sets `transaction_backlog_ms = 1`. | It adds refusals of transactions to the same load and faults. HANG-26's script is unchanged, and is now an ordinary test. A second reader found it **slightly weaker**: a parked transaction that used to time out can now be refused first, at one check in each 500 ms, and the limit turns off the rule against early refusals (read). |

These changes came with the [lease cache](lease-cache.md).

| Change | Finding |
|---|---|
| `mutation_whose_path_resolution_times_out_has_a_known_outcome`, `path_walk_takes_four_reads_per_component` and `create_and_its_open_wait_for_the_same_flush` pass `--no-leases`. | Each needs a request that a lease saves. `tests/mount/leases.rs` has lower limits for the default. A second reader accepted this. |
| `mount --cache-timeout` is removed. Tests and scripts that ran with and without it now run with and without leases, and those that always passed it use the default mount. | The two tests of an open after another client's chmod are renamed, because the kernel now refuses it before the service can. The test of `READDIRPLUS` is deleted with that code. A second reader accepted this. |

These changes came with the first full run of the tests with leases.

| Change | Finding |
|---|---|
| The sessions of the store's reproducers pass `--no-leases`. | That keeps their workloads as they were. HANG-86's script had missed its trigger twice, because it waits 3 s for an idle replica's checkpoint. A second reader found them as strict: no assertion or limit changed (read). |
| In `file_that_a_paused_mount_has_open_survives_its_unlink`, a child process holds the descriptor. | The test hung: each command that it started closed an inherited copy, and a close now waits for the mount, because it releases locks. The assertions are the same. A second reader found it as strict. |
| VERDICT-18's script sets `load.leases = "never"`. | That keeps its workload as it was, and the mutant is then detected in 16 of 16 seeds. With leases, four of them pass. In the one that was examined, operations time out at the overload's end, and the mutant refuses all later ones, so the documented excuse of a failure never ends. A second reader accepted this from the diff: the seed, the limits and the verdict are unchanged. With leases, the rule keeps that blind spot, and no test tracks it. |
| `run_during_stalled_rename` waits for the rename's request instead of a new LSN. | The first lease of the rename's path walk also writes an entry, so the `mkdir` could start before the rename and meet the open WRONG-34. Beside 40 busy processes, `mkdir_finds_a_moved_directory_during_a_rename` failed 5 of 200 runs before and 0 of 400 after. The assertions are the same. A second reader found it as strict (read). |
| The promise audit accepts a call that finds a pinned inode, where it demanded `ENOENT`. | **The promise has changed:** a lease's pin keeps a removed inode. The first version of this change accepted any id, kind and time, and blamed a recent read of the file. Both were wrong. [The trigger is a failover](promise-audit.md#pins). The audit's owner replaced it: the model remembers each removed inode with its kind and size, and rejects a pin without a failover, an inode that returns after it was freed, and in a run of 60 s a pin that does not end. Seven new negative controls show that. A writer now truncates a file that it has unlinked with sync durability, because the replay of that call could be lost with the pin. |
| LOSS-8's script fills the log with `setxattr` instead of `chmod`. | It missed its trigger in every run: a `chmod` no longer logs the file's 15,000 bytes of attributes, so the replica needed no snapshot. The log has its old size again. A second reader accepted this from the diff: the number of calls and the verdict are unchanged, and the script still requires the snapshot. |

## The admission queue

| Change | Finding |
|---|---|
| A duplicate takes no room after 300 ms instead of 50 ms ([fair-shares.md](fair-shares.md)). `long_backlog_keeps_its_order_and_drops_duplicates_and_closed_connections` queues 5,000 lookups instead of 2,000. | It has the same 100 duplicates and closed requests, and requires the same exact order. A second reader accepted this (read). |

## Readers on the executed state

| Change | Finding |
|---|---|
| `a_reader_keeps_its_state_while_another_thread_proposes_entries` and `check_reader` of the store's simulation follow the new `Reader` ([hot-directory-leader.md](hot-directory-leader.md)). | A reader used to decline unsaved keys. The tests now require their executed values, their LSNs and scans. A second reader accepted this (read). |
| `waiting-rename-accumulates-oversized-prepare.py` and `import-prepare-crash-loop.py` are unchanged. | They are weaker, because their large attributes no longer enter a prepare. `prepare_sizes.rs` still covers both cases, but without real processes. A second reader confirmed that they are **weaker**: neither can now reach the size of a log entry, and in `prepare_sizes.rs` the records grow on a participant, never on the origin as in the second script (read). |

## Other changes since `0b00fd29`

A second reader found these in the diff, and ran none of them.

| Change | Finding |
|---|---|
| The checker accepts a shard's refusal of a mutation after 7.5 s, and at any time in a campaign with clock jumps or `transaction_backlog_ms`. | **Weaker.** It does not require the backlog that `protocol.md` names. A mutation that is stuck without a fault used to be an `unexplained-timeout`, and now passes if the shard refuses it. |
| `simulation.toml` has the profile "backlogs of transactions", with 0.6% of the seeds. | **Slightly weaker.** The profiles now sum to 100%, so no seed runs the campaign without one. The other profiles keep their seeds. |
| The seeds select among 15 component simulations instead of 14, and 10 simulations of limits instead of 9. | **Slightly weaker.** The existing ones keep their checks, but get other seeds, and 7% and 10% fewer. |
| Campaigns, mounts and `fs` commands use leases unless they turn them off. | The assertions and limits are the same, but each seed gives another run, and a cached read does not reach a server. The checker judges cached reads too. The loss of reads at the servers was not measured. |
| Three sets of `limits` in `simulation.toml` also shrink `inline_xattr_bytes`, `paced_subscriptions`, `popular_directory_calls` or `leased_objects`. `campaign-only-faults.toml` adds `client-pause`, and the matrix of actions adds `delay`. | As strict: every earlier limit and fault remains. |
| `servers_and_model_agree_on_random_calls` and the coverage groups omit the operations of the changelog, locks, size reports and ACLs. The coverage of errors omits `EAGAIN` and `ENOLCK`. | As strict: all of these are new, and have their own campaigns. |
| `two_lookups_are_no_rename_if_the_walk_cannot_be_followed` has lost its case of a caching kernel. | That mode is removed. The other case is unchanged. |
| The pacer's two tests pass an idle fraction of 0. The test of a saturated leader's handover has three more cases, and the model of leases has two more bounds and seven more variants. | As strict: the earlier cases keep their inputs and limits. |
| `most_simulations_of_the_register_detect_each_of_its_mutants` names its two mutants. The tests of replica assignment and of the stable follower have moved. | As strict: the mutants, inputs and expected values are the same. |
| HANG-98's script is no longer an expected failure. | Stricter: its steps are unchanged, and it must pass. |
| `damage_marker` of the store's reproducers maps the whole file, and searches its allocated part. | As strict: it damages the same bytes, and still requires a match. |

## A reading of all changes from `122832d0` to `8cea658c`

A tester who had made none of them read the diff of `tests/`, `scenarios/`, `campaigns/`, the crates' test files and the specification, and
compared the names of all tests. It agrees with the second readers above. These changes had no row, or no second reader.

| Change | Finding |
|---|---|
| CRASH-1's two scripts | **Restored.** They now set an ACL of 16,000 bytes, which stays in the inode's record. With the fix removed, each makes a leader panic (ran). The import needed 13 of its 16 attempts for that. |
| OTHER-12's script | **Restored.** The log's archive had replaced its snapshot, so 6 of 80 seeds showed the bug, and neither of its own. With an empty disk, 10 of 12 do, and three of three pass with the real limits (ran). |
| The final scan omits the tables of the bulk load on sectors that the drive has never written. | As strict for the service: every write, lost or damaged sector and replaced disk changes the image's deltas or its base, and the manifest's entries are still compared. **Weaker** for the harness: damage to the base image on the host shows only in the one section of 32 that is decoded, or in `flushline replay`. |
| The table of the register, which its author wrote | As strict, with two exceptions. `up-does-not-vacate-removed-machine.py` accepts that the killed command adds no shard, as the promise now does. The scripts of LOSS-10 and 34 cannot produce two placements any more, because a register decides one. Each of the eight scripts that interrupt `add-shards` or a change of settings reaches its race (ran). |
| The three rows of the failover tests | As strict. `at_s` is now valid, and its refusal has a successor. The middle byte of a write lies in a sector that only this write covers, which the first no longer does. Exit code 3 is `inconclusive`, so it hides no violation. |
| The promise audit accepts a pinned inode without a name. | **Weaker** than the promise: it accepted any inode at any time. Its owner then bounded it, and this tester accepted that: each pin needs a removal, its kind, its size and a failover. |
| Three unit tests are deleted with their structures: those of the leader's unsaved writes, of the checker's queue by LSN, and of raised versions (WRONG-19). | As strict. `versions_match_the_oracle_while_the_leadership_changes`, `each_item_is_taken_once_at_its_lsn_and_a_backlog_is_spilled` and `later_revision_prevails_over_every_decided_part_in_either_order` test their successors. |
| `tests/filesystems.rs` uses its own mount namespace, and reads the control file in several calls. The known issues have their own page. The fixture of I/O threads passes their number instead of the cores. The checker of skewed clocks takes the uncertainty as an argument. | As strict: no input, limit or assertion changed. |
| `replication.md` dropped "a handover in less than 3 s" for a latency well above the threshold. | The scripts of OTHER-11 still require it, and the page's table has at most 2.0 s. |
| `protocol.md`: a transaction can fail with `Contended` after 8 s. `limits.md`: the last eighth of a client's pending operations is reserved. | New failures, both without effect. The first replaces a timeout with an unknown outcome. VERDICT-58 tracks the checker's gap. |
| `machines.md`: a change can be lost if a machine returns from a snapshot while the others that have it are absent. | It states a limit that `122832d0` had too, without saying so. |
| `client.md`: `fgetxattr` can miss a new ACL for 10 ms. | An exception of the new ACLs. No earlier promise covered it. |
| `disk-model.md`: a full cache destages instead of failing writes, and more writers make `disk serve` inconclusive. | Destaging leaves only states that the rules allow. The second is stricter. |

The same tester read the later changes, up to `8c354372`.

| Change | Finding |
|---|---|
| The specification was shortened, and its examples moved to the manual. | A comparison word by word found no changed promise but those below. The pages on operations and monitoring were not compared. |
| A pin's 60 s start again with each new leader. | **Weaker,** but it describes what the code did before. |
| Three sets of `limits` in `simulation.toml` shrink `copied_tables`. | As strict for the new snapshots. Those seeds now merge a snapshot only after a copy has failed, and the other three sets still always do. |
| The test of a saturated leader always reports its peers' idle time. The test of truncated datagrams uses a helper, which skips the acknowledgement of a parked request. | As strict: the inputs and assertions are the same. |
| `concurrent_creates_reach_the_limit_exactly_across_failovers` repeats a refused create until the limit is reached. | **Slightly weaker,** as the promise allows: a refusal counts prepared transactions. The limit must still be reached exactly, and the next create must fail. |
| A fence frees handles within 0.5 s instead of at once, and the append of another mount can expose refused bytes. | Corrections of new pages, before any release. |

## That tester's own changes

The audit's owner read these diffs, and ran none of the scripts.

| Change | Finding |
|---|---|
| CRASH-1's two scripts set an ACL instead of a `user.` attribute. | As strict: only the attribute differs, and it has 15,996 bytes instead of 16,000. |
| OTHER-12's script erases the follower's disk, and has the seeds 1 to 3 instead of 3 and 2. | As strict for the stalled transfer: its limits and verdict are unchanged. It no longer needs a full log to end a first transfer, so a fix of only that case would not make it pass. |
| The scripts of LOSS-42 and OTHER-73 are no longer expected failures. | Stricter: their steps are unchanged, and the second has one more case. |
| The model demands the owner for a `user.` attribute of a sticky directory (WRONG-81), exempts an import of one entry from `E2BIG` (OTHER-73), and `system.project` from the 16 KiB. | Each equals its changed sentence of the specification. The second has no history version, so an earlier run in which one entry gave `E2BIG` would now get `wrong-result`. That needs ACLs, which no release had. |

## After the last changes to the leases

| Change | Reason | Finding |
|---|---|---|
| The `flush-failure` case of `fault_without_an_effect_is_ineffective` turns the leases off. | It needs a load without a flush. Lookups under leases log markers, which with seed 1 had all preceded the fault. Later ones made the fault effective, and rightly so. | A second reader found it as strict: the seed and the assertions are unchanged, and the load again writes nothing (read). |

## The promise audit and `ESTALE`

| Change | Finding |
|---|---|
| The check of paths accepts `ESTALE` on a mount if a directory on the path moved during the call. Before, any `ESTALE` was a panic. | **Weaker,** down to the documented exception (WRONG-17), which `7c3aa55b` had too. One run failed with it, and the panic lost its record, so **it is not known whether that call met the condition.** Any other `ESTALE` is now a violation with its evidence, and a new negative control shows that. A second reader accepted this: it requires a move of a directory on that path during the call, as the page does (read). |

## The final status of a run

| Change | Finding |
|---|---|
| A run samples a shard again for up to 2 s if it has no leader or a waiter at the end (VERDICT-59). | A second reader accepted this (read). It is **slightly weaker:** a waiter that ends by itself within those 2 s is no longer `not-idle`. A leaked one still is. |

## The threads of a frozen server

| Change | Reason | Finding |
|---|---|---|
| `fsync-freeze.toml` allows 11 server threads instead of 8. | On six cores or more, a server has two more readers and one more I/O thread than at `122832d0`, so the campaign was always `inconclusive` there. 11 is exactly that number, and `max_server_thread_growth` stays 0. | A second reader accepted this (read). The absolute limit is **slightly weaker,** by three fixed threads, but zero growth detects a thread for each waiter as strictly. |

## The trigger of LOSS-34

| Change | Reason | Finding |
|---|---|---|
| `client-opens-abandoned-placement.py` repeats its `fs ls` until `topology.toml` has the added shards, and otherwise reports a missed trigger. | In one of four CI runs that command ended after 0.1 s without storing the map, and the script's `grep` raised an exception. The file is only a cache that a background thread writes. Why that write was missing was not traced. | A second reader found it as strict for LOSS-34 (read). The repetition can hide a missed write, so that is listed as OTHER-74. |
