# Second reading of the changed tests, rules and promises

A second reader who wrote none of the changes read the differences between 8d901c25 and cc1ed02a, and compared the reproducers with the testers' originals.
Nothing was built or run. Scripts are in `tests/reproducers`.

## Problems

| Change | Commit | Verdict | Reason |
|---|---|---|---|
| `stats-of-written-file-add-up-timeouts.py` allows 8 timeouts for 16 calls, instead of 3 for 8 | 5986fef0 | Weakened; restored in 352c6f74 | It passed at 16 s, although it expects about 2 s. |
| `two-followers-read-zeros.py`: 4 s instead of 6; `open-makes-append-flag-overwrite.py`: 4,000 records instead of 10,000 | 5986fef0 | Weakened; restored in 352c6f74 | Shorter races on fewer cores, without a replacement. |
| `closed-lock-is-still-reported-on-own-mount.py`: 8 s instead of 15 | fc7f4d13 | Weakened | A shorter race, without a replacement. |
| The unit test of a lock's validity is deleted | 8d16a572 | Weakened | Only scripts now cover the lapse, and that a revocation is final. |
| `# Race` is added to `large-requests-close-own-connection.py` and `resume-times-out-if-snapshot-exceeds-filesystem.py` | d426964e | Weakened | Both bugs are open, and their tests pass whether or not they show. |
| The expected symptoms of HANG-123 and HANG-124 match a line that is always printed | 4ded4627 | Weakened, minor | Exit code 1 still needs the symptom. |
| Four fixed scripts keep `# Race` and have a `require`: `congested-leader-grants-expired-lease.py`, `register-hides-gap-of-added-shard.py`, `eviction-frees-cached-open-on-other-shard.py`, `late-release-drops-next-flock.py` | f86296ee, e4d8ee49, f2218c79, 8d16a572 | Can pass without the trigger | Three failed preconditions pass. The first was changed and not seen to fail since; it also has a unit test. |
| `start-on-copies-deletes-newer-contents.py` sleeps for 8 s | a5bf2b80 | Stricter, but can pass without the trigger | It requires readable contents, but not that the new mount became the collector. |
| `late-witnesses-miss-rollback.py` lets the shard serve before its witnesses start | 00a5d95c, 7be72808 | Justified; no row | `site-outage.scenario` requires that, and the script now requires the report. The row of LOSS-23 omits late witnesses, and their removal after the rebuild delay. |
| file-locks.md: `discard-damage` can remove a lock unnoticed | 9cbf7902 | Narrowed; no row | Two holders are possible. The row of WRONG-103 omits it. |
| file-locks.md: locks of a file that was removed during its `open` hold in one mount; a late RELEASE is awaited for only 0.5 s | fc7f4d13 | Narrowed; no row | WRONG-94 is called fixed. |
| data.md: a read-only node on NFSv3 needs `lookupcache=positive` | ad5af833 | Narrowed; no row | The journal file of WRONG-89 records it as open since 352c6f74. |
| data.md: a write can remove privileges a second late, and also later ones | 3b9d1214 | Partly stronger; no row for the rest | SECURITY-39 is called fixed. The removal of later privileges is new. |
| client.md: `fgetxattr` can give three entries instead of `ENODATA`, and miss a first ACL with `--no-acls`; changes of the owner can give `ESTALE` | 09f8e423, cc1ed02a | Narrowed; no row | WRONG-109 and SECURITY-46 are called fixed. |
| client.md: `copy_file_range` uses an old size; a check can use the old mode with a new group | ad5af833, 09f8e423 | Open; no row | WRONG-96 and WRONG-125 are expected failures. With three outdated rows (SECURITY-39, OTHER-94, WRONG-117), they must fail `known_issues_are_the_open_bugs`. |
| The late refusal of VERDICT-75, in 4 of 48 seeds | None | Not recorded | No row or journal file has that id. |

## Accepted

| Change | Commit | Verdict | Reason |
|---|---|---|---|
| Most scripts of 4ded4627 lose only `# Expected failure`, or change in form | Various | As strict | Some also lose `# Race`. Fixed races without a `require` pass on a miss with or without that line. |
| More assertions or forced triggers in the scripts of WRONG-83, 85, 91, 92, 97, 107, LOSS-76, 81, 82, 88, HANG-120, OTHER-80, SECURITY-36, 38 | Various | Stricter | That of WRONG-97 is skipped on a physical machine. |
| `paused-holder-writes-after-reclaim.py` pauses at a chosen point, without leases | 4fe53be8 | Justified | Its request must wait for the shard. The rest of LOSS-78 has an expected failure and a row. |
| `removed-lock-file-gives-enolck.py`: 10 s instead of 60 | fc7f4d13 | Justified | A deterministic case precedes the race. |
| `collector-scans-after-gap.py` replaces a script of 110 s | a5bf2b80 | Justified | It forbids the scan, at any speed. |
| The scripts of LOSS-94 and WRONG-108 are split | 5e04e162, eb209a90 | As strict | The open parts are expected failures with rows. |
| `timeout-disables-refusal-rule.py` uses leases and 16 seeds; the README must list every open bug | c7744b95, 4ded4627 | Stricter | |
| A unit test of the length check is deleted, and `no_reply_hides_a_completed_write` is ported | c5a14007 | Justified | That code is gone, and a differential test covers its purpose. |
| `random_faults.rs` begins an era after the faults; its cluster marks witnesses as checked | 00a5d95c | Justified | A server does both. Seeds, faults and checks are unchanged. |
| Two tests of the report count the load's operations | 878426d0 | Justified | Requests were the wrong unit. |
| The import test no longer cuts the last newline | c9a5a613 | Justified | That was WRONG-117; its script requires the refusal. |
| `--no-acls` no longer refuses reads of ACLs, in acls.md and in its script | cc1ed02a | Justified | The refusal broke overlayfs, which has a new script. |
| The differential test waits until its holder has stopped | 352c6f74 | Justified | The write could precede the eviction. |
| Golden files and the test of a newer format | 00a5d95c, 788a8923 | As strict | Wire 6 and disk 7. |
| The workloads gain two operations, block counts and project values | 8a59a2e9, 8dc6853b, 3835c2f3, 7821613c | Justified | They cover new rules, and the model has those. Some seeds have other events. |
| Checker: `client-order` exempts the request for a cached open's handle | f2218c79 | Justified | The program's open has already returned. The exemption depends on a call's time being 0, and has neither a checker test nor a sentence in checker.md. |
| Checker: with external faults, the time of a backup's cut is not compared | 878426d0 | Justified | It is the time of a poll. The entry must be committed, and campaigns.md states the limit. |
| Checker: an open outage, and an fsync's wait behind a fault, count as outage | 878426d0 | Justified | They were counted as healthy or net latency. Both have tests. |
| Checker: an eviction in the next window explains an unsent mutation; `ENOSPC` is allowed for an ACL on a stripe | c7744b95, 8dc6853b | Justified | The delay is unchanged; the stripe stores those bytes. |
| Checker: a failure excuses refusals for only 10 s; two rules of quotas with mutants | c7744b95, 0d3bac2d | Stricter | The promise audit changed only in a message. |
| `failover-test` discounts waits for a core | c2c8d3ef | Justified | Too much waiting is `inconclusive`. Its other rules are stricter. |
| Contents that were freed during a gap stay until `data collect --scan` | a5bf2b80 | Justified | The automatic scan lost data (LOSS-76). The cost is recorded, and the operator is warned. |
| No leases on a virtual machine by default | f2218c79 | Justified | It removes stale reads. The tests assert that they have leases. |
| A lock's holder stops after 10 s; `evict` and `fence` take 13 s; locks and size reports need permissions | 8d16a572, fc7f4d13 | Stronger | Availability is the recorded cost. `LockHandle::close` reports a loss but releases. |
| Other mounts see bytes that a quota has refused; a later era can reuse member indexes | ea9551b3, 5e04e162 | Justified | Cutting those bytes was LOSS-72, and the bound is unchanged. Eras order the records. |
| The exceptions for LOSS-67, 78, 94, 96, WRONG-80 and 95 | Various | Justified | Each has a row and an expected failure. |

No existing test turns leases or witnesses off that did not before, except the script of LOSS-78. The documents and comments have no diary, and the project names no private path or person.

## After this reading

- The race of `closed-lock-is-still-reported-on-own-mount.py` and the unit test of a lock's validity were restored in 28662528. Two of the four fixed scripts lost `# Race`; those of WRONG-100 and LOSS-81 keep it.
- Each remainder above now has a row in the known issues, and checker.md states the exemption. It still has no checker test.
- The scripts of HANG-115 and HANG-126 keep `# Race`, because they missed their bugs on busy cores. Their rows say so.

## The changes from cc1ed02a to 7a0e41c8

A second reader who wrote none of the changes read the differences. Nothing was built or run. Scripts are in `tests/reproducers`.

### Problems

| Change | Commit | Verdict | Reason |
|---|---|---|---|
| The campaign on full disks has 150 operations/s instead of 600, and requires 50% of them instead of 99% | 0c2f3261 | Weakened | Workload and limit changed after it failed on busy cores. It must now accept 75 operations/s instead of 594, and the cause of the refusals is not recorded. It still requires `ENOSPC` and no violation. `loosened-checks.md` omits it. |
| Both scripts of WRONG-113, and that of SECURITY-43, are fixed but keep `# Race` | 28d436ad, 395a0b5a | As strict, but can pass without the trigger | Three failed preconditions pass. Those of WRONG-113 also ignore the repetition's final exit code, and count shards that are not open. |
| WRONG-113 from another cluster directory is excepted in machines.md and the manual | 28d436ad | Narrowed, with a row; no test | The remainder is certain by design, but has no expected failure. |
| `returning-machines-take-indexes-of-new-ones.py` becomes an expected failure and a race | 8b3e9bfa | Weakened, but recorded | The stop is a real bug with a row, and the list of machines and the history are still asserted. But any stop now passes, also a regression, and no fix was tried. The row says "until `cluster resume`", while the journal records only that the status advised it. |
| LOSS-89 is prevented only after a decision of all active machines | a8ac5d47 | No row | By the code, abandoned machines that return before it still prevail. |
| The script of HANG-91 accepts any leader of shard 1, instead of `s1r2` | 7ee4b3c5 | Weakened, minor | It changed after one failure. The commit and the comment state a handover that was only assumed. It no longer checks the selected member, nor reads `/a` instead. |
| limits.md: only jumps of over 750 ms are no silence | 227add09 | Narrowed, with a row; no test | The row of LOSS-87 came in 7a0e41c8. `eviction-saved-by-successor` now requires this remainder, so its fix will fail that scenario. |
| Checker: `unjustified-eviction` and `open-file-deleted` still count every jump as silence | None | Looser than the promise | A campaign would not detect a regression of LOSS-87. `loosened-checks.md` says that a jump adds its length to the leader's timeout, which is false for long jumps. |
| `failover-test` lists the mappings of the nodes instead of watching opens | 36987a7c | Stricter for nodes, weakened for the client; no row | It finds writes to dirty pages. By the code, it no longer inspects mappings of the client, although failover-test.md promises "any node or the client reads or maps it". |
| operations.md: a restart needs healthy "other replicas", instead of "all its peers" | 395a0b5a | Narrowed, minor; no row | The health of witnesses is no longer covered. "No client error" is unchanged. |
| OTHER-85 is called fixed | 88c529f5 | No row, minor | By its author, four other errors of the agent still name the listen address. |
| CHANGELOG.md, "Unreleased" | 7a0e41c8 | Overstated or incomplete | WRONG-89 is listed as fixed without "most of", but has a row. The fixes of LOSS-87, LOSS-96 and LOSS-97 are not named. The other statements that were sampled match the code. |

### Accepted

| Change | Commit | Verdict | Reason |
|---|---|---|---|
| `dead-holder` and `dead-holder-in-full-cache` sleep instead of jumping the clock | 227add09 | Justified | They required LOSS-87. Durations and expected results are unchanged. |
| `eviction-saved-by-successor` has 4.2 s of short jumps instead of one of 61 s | 227add09 | Justified | That exceeds the checker's tolerance of 2 s, so the rule is still exercised. Nothing asserts that the eviction follows the stall; the margin is 0.8 s. |
| The mutant `timeout-counts-pause` also disables the fix of LOSS-87 | 227add09 | Justified | Either mechanism hides a pause, so the old mutant had no effect there. Its scenario is unchanged. |
| The script of LOSS-90 waits until the old witnesses are removed, not only excluded | a8ac5d47 | Stricter | The report must now come from a removed witness. That rule replaces the deleted row of machines.md. |
| Two further scripts of LOSS-89, and those of LOSS-88, LOSS-99, WRONG-119 and WRONG-94 | Various | New | The two expected failures among them have rows. |
| Only an operator's command publishes an era; its unit test is rewritten | a4f87474 | Justified | The old assertion required the regression. The delay is now tested for earlier and later eras. |
| With witnesses, a read needs a third voter, and witnesses save processes | a8ac5d47 | Stronger | Availability is the recorded cost. |
| The script of LOSS-76 waits for the gap; that of WRONG-94 runs for 15 s; the unit test of a lock's validity is back | 28662528 | Stricter | |
| The scripts of WRONG-82 and LOSS-86 lose `# Race` | 28662528, 44bce67c | Stricter | A missed precondition now fails. |
| `random_commands.rs` refuses exit code 4; a repeated `add-shards` exits with 0 | 28d436ad | Stricter | |
| The scripts of HANG-114, HANG-119, WRONG-111, WRONG-114, OTHER-83 and OTHER-85 lose `# Expected failure` | Various | As strict | Only comments changed. |
| The PostgreSQL example sleeps for 1 s at its end | 79219042 | Justified | The check is unchanged, and the documented violation can occur. |
| `interrupted-sync-is-a-violation.py`: `# Seconds: 40` instead of 20 | 36987a7c | As strict | The timeout stays 600 s. |
| Golden files of the wire protocol | a8ac5d47 | As strict | Version 6 is unreleased. |

No rule of the checker changed. A search at 8b3e9bfa, and the reading of the later documents, found no private path, person or development tool in the project.

Afterwards the changelog, `loosened-checks.md` and the row of LOSS-89 were corrected, and VERDICT-74 and OTHER-85 got rows. The other problems of this table remain.

## Without a second reader

- The script of OTHER-89, an open bug, got `# Race`. In two CI runs its first attempt read negative counter differences, as after a change of the leader.
- The checker's new rule for provisional raises under a quota does not apply with external faults (WRONG-98).
- Two golden files of wire version 6 were regenerated for `LogStatus::archived_bytes`.
