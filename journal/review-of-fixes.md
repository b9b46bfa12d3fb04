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
- Changes after cc1ed02a have had no second reader. One is 0c2f3261, which lightens the new campaign on full disks.
