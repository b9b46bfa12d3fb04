# The audit after the correctness fixes

One virtual machine with 32 AMD EPYC cores. This lists every attempt. The audit spans two commits, because testers found bugs during it.
35192af3 differs from 8a91be44 in `remove-machine` and in the mount's copy of a deleted inode. After it, only the checker's rule for
[VERDICT-55](bugs/VERDICT-55-eviction-fails-unsent-mutation.md) changed.

## At 35192af3, a release build in a fresh clone

| Check | Result |
|---|---|
| The README's two `run` commands | Both pass. |
| The nightly, seeds 9701 to 9705 | All pass in 88 to 94 s, with 400 failovers and no timeout or refusal. Seed 9701 had one spurious election. A compiler ran beside it. |
| `replay` of each | 648 of 648 crash images |
| `fsync-freeze`, `rename-storm`, `flush-window`, `full-coverage` | All pass. |
| The shipped scenarios on processes | 924 of 924 cases pass. |
| The original script of the overload collapse | No timeout. On 64dc143f it had failed beside other load, at a load average of 110. |

## At 8a91be44, beside other load

| Check | Result |
|---|---|
| `sim --seeds 9600000..9620000` | **Three seeds fail.** 9610443 is [HANG-97](bugs/HANG-97-listing-exceeds-block-cache.md), which is open. 9615636 was VERDICT-55, and passes with its fix. 9619795 is `inconclusive`, with 93% of its load offered, and was not examined. The sweep was not repeated. |
| The testers' 145 original scripts of the bugs of 7c3aa55b | 143 pass. The others show WRONG-14 and HANG-24, which are open. |
| The same with `--control` | 143 pass. Two controls show HANG-24 too. |
| The other 78 original scripts of the bugs of 4fa8b89 and 16b26a0 | 77 pass. That of `explore` misses its trigger with its seed 53. It passes with the six tried seeds that reach it, the first of which is 505. |
| An independent tester's history checker, on a build with opt-level 1 | All 30 profiles pass, with 1.4 million calls, 1,301 faults and outages of up to 140 s. One of 5,424 histories stays undecided. It detects 11 of 11 mutants, three of them only as a shard that stops. |

## Not repeated

An independent tester's 118 upgrade cases from 4fa8b89, 16b26a0 and 7c3aa55b ran at ee08a99b, which has the last change of a stored format. 117
passed. The other damaged a block with more records than it expected, and passed both repetitions. CI covers the stored data of those releases, and
requires every mutant to be detected within 500 seeds.

## CI

At 57ce4bbc, the scripts of HANG-36 and HANG-52 both timed out some of their 1,024 renames. Those run one at a time on real files, and progressed
throughout. Beside less load, a round takes 3 to 5.5 s of its 30 s, both at 9d519be9 and at 35192af3. The likely cause is that the writes of other
scripts delayed the flushes, which was not measured. Both scripts now run alone, with their workloads and limits unchanged.

## The promise audit of the final build

[The promise audit](promise-audit.md) has four tests: all fault scripts, repairs and replacements, leases on mounts, and the later features. They ran two at a time on
three cores, mostly beside a load average of about 100. This lists every attempt. The library's client is part of the test binary, so it always had the test profile.

| Build | Seeds of 60 s | Result |
|---|---|---|
| 28b5638a, release | 7101, 7102, 7103 | 12 of 12 runs pass, with 1.57 million recorded calls and 430 faults. They include 114,876 changelog records, 21,068 attempts to lock, 25 fences, 583 refusals by a quota and 82,497 reads on mounts with leases. |
| 10e73299, test profile. It adds the fix of HANG-101. | 7105 | 4 of 4 pass. |

Earlier builds between 8cea658c and 28b5638a, in the test profile, while the audit was being extended:

| Test | Seeds | Result |
|---|---|---|
| Later features | 1, 2, 3, 11 to 14 and 21 to 23 for 11 to 15 s; 101 to 103 for 60 s | 22 of 23 runs pass. The first failed by its own script, which assumed that `--replica all` includes the witnesses. |
| All fault scripts | 1 for 15 s; 101 and 103 for 60 s | 5 of 5 pass. |
| Repairs and replacements | 1 for 15 to 17 s; 102 and 103 for 60 s | **6 of 7 pass.** At ed6e650d a call by path on a mount gave `ESTALE`. |
| Leases on mounts | 103 for 60 s | It passes. |

**That `ESTALE` is unexplained.** The documents allow one if a directory on the path moves again during the call, which the workload does. But the
test panicked, and so kept no record. A script made 108,000 calls beside 21,000 moves, on 8cea658c and 23adacb0, and got none. The audit now
[checks that condition](review-of-test-changes.md#the-promise-audit-and-estale). None of the 12 runs at 28b5638a had an `ESTALE`.

### Mutants

These ran once each for 15 s on seed 7104, on a release build of a9cfd4bf, which has the code of 28b5638a. "Earlier" is seed 1 on an earlier build.

| Result | Mutants |
|---|---|
| The feature's own check fails. | `early-file-lock-reply`, `lock-ignores-shared-holder`, `close-keeps-file-locks`, `report-lowers-size`, `report-ignores-truncation`, `chmod-keeps-acl-mask`, `stripes-lack-acls`, `changelog-omits-prepares`, `close-omits-free-record`, `new-session-escapes-fence`, `quota-uses-old-remainder`, `lapsed-holder-not-recalled`, `prepare-ignores-leases`. All were detected earlier too. |
| The consumer gets `EINVAL`, as earlier. | `early-changelog-entry` |
| A check fails, after an earlier miss. | `commit-without-third-voter` was missed once, and detected twice since its script lost a delay. `cached-session-escapes-fence` was missed once, and detected twice since the node has idle clients. |
| A check of the namespace's workloads fails. | `early-sync-reply`, `early-id-grant`, `reply-not-persisted`, `early-notice`, `stale-read`, and in two runs `no-cycle-check` |
| Calls time out, and the run was ended after 170 s without a check's verdict. | `early-vote`, `early-decision`, `acknowledge-before-flush`, `old-disk-votes`. Earlier, `floor-ignores-witnesses` also failed by calls without a result. |
| **Missed** | `quota-ignores-prepares`, which was detected earlier. `waiter-leaks-lock`, also on seed 1 and for 40 s on seed 7106. The audit's first version detected it, and the reason was not examined. |
| **Missed earlier,** and not repeated | `acl-keeps-path-version` (twice), `early-allowance`, `failover-forgets-allowances`, `new-leader-ignores-holders`, `unlink-does-not-pin`, `overtaken-grant-accepted`, `lease-counts-from-reply` |

So 22 of these 28 fail a check, four only stop the service, and two pass. A pass of the audit says little about a lease's rarer races or an allowance
across a failover. For those, CI requires the simulator to detect each mutant.

## Sweeps and campaigns of the final build

| Build | Check | Result |
|---|---|---|
| 23adacb0 | `sim --seeds 4100000..4104000` | Three seeds fail: HANG-99, HANG-102, and a stale saturation of the admission queue, which is fixed. |
| 23adacb0 | `sim --seeds 4104000..4114000`, stopped after 8,092 | Eight fail: five of HANG-101, which is fixed, HANG-99, HANG-103, and one whose seed was lost with the summary. |
| 10e73299 | `sim --seeds 4200000..4220000` | **Seven seeds fail,** none with a loss or a wrong result. See below. |
| 10e73299 | The shipped scenarios on processes | 955 of 955 cases pass. |
| 10e73299 | `rename-storm` and `flush-window`, seed 411, beside the scenarios | Both pass. |
| 10e73299 | `fsync-freeze`, seed 411, twice | `inconclusive`, only because its [limit of threads](review-of-test-changes.md#the-threads-of-a-frozen-server) was 8 and a server has 11. It was not run with the new limit. |
| 10e73299 | `full-coverage`, seed 411, twice | **`inconclusive`:** [HANG-104](bugs/HANG-104-leases-time-out-frequent-failovers.md). |

The seven seeds were not examined beyond their profiles. 4202099, 4207185 and 4212113 have unexplained timeouts with a full log, like HANG-99. 4213524 and 4214791 have them in the profile of replays.
4206800 and 4210596, of the profile of full windows, offered only 96 and 98% of their load.

## The faults that the last round left open

An independent tester read their journal files, and ran their scripts at 8cea658c and 76a0bfac.

| Fault | Result |
|---|---|
| The false `pass` of an empty partition, the missing `+Inf` bucket, the reports after a closed stdout | Fixed. The three original scripts exit with 0, and a test parses the metrics with the parser of Prometheus. |
| LOSS-24, 60 and 64, WRONG-66 and 73 | Fixed. All their reproducers pass, and none misses its race. |
| LOSS-23 and 54 | Fixed where a witness was not restored. Otherwise they remain, as expected failures. |
| LOSS-42 | Its remainder had no attempt. [It is fixed now](bugs/LOSS-42-restore-within-one-second.md), except on a filesystem without generation numbers. |
| LOSS-25 | Three parts are fixed. A lost prepare remains, and its repair was analysed but never tried in code. |
| The eight resumed TLS handshakes, and file handles | Both are documented. |

Trying credentials, quotas and copied snapshots on real processes found [LOSS-68](bugs/LOSS-68-read-only-node-truncates-contents.md), [HANG-100](bugs/HANG-100-cluster-up-waits-for-its-own-mount.md) and
three small faults of quotas, all fixed. These runs found nothing:

- Random calls under three quotas, 20 power losses, an added shard and a restore. Each usage equalled that of `export`, and creates then filled a limit exactly.
- Nine rebuilds of 99 MB under load, with power losses of either side during the transfer and a flipped bit at the sender. The namespace equalled the clients' model.

## The changelog on a large namespace

`scripts/check-changelog` on a release build of 8cea658c, with 16 shards on three cores. An import of 2 million files and 12 sessions of random calls run during
the nightly's 353 power losses. The script does not check that a crash point was reached, or that a power loss lost a write.

| Attempt | Result |
|---|---|
| 1 | The import exited with 2. Its output was discarded; the likely cause is that a random call had created one of its names. The calls now use other names. |
| 2 | Equal, but worthless: the listing lacked its ancestors, so the import began only after the faults. |
| 3 | **Equal:** 2,021,888 entries after 2,232,417 records, among them 22,930 renames and 34,552 `free` records. |
| 4, on 28b5638a with seed 2 | **Equal:** 2,022,264 entries after 2,206,798 records. |

## Upgrades

`scripts/check-upgrade` with development builds of the old commits. Each cluster has 10,000 files, with extended attributes of up to 15,000 bytes. The cases are clusters on
files, on simulated disks, on five machines, killed during renames, and rebuilt; a backup; a listing; three run directories; and 60 simulated seeds.

| New build | Old builds | Result |
|---|---|---|
| 8cea658c | 122832d0, 7c3aa55b, 4fa8b89 | All cases pass, without the later one of rebuilds. 4fa8b89 has no backup, listing or packed run. |
| 8cea658c | 16b26a0 | The same, but `check` gives `notice-order` for 5 of its 60 seeds, as the changelog's upgrade steps announce. |
| A development build with copied tables | 4fa8b89, 16b26a0 | The case of rebuilds passes, with 1,000 files beside its 135 MB of attributes. |
| 28b5638a | All four | **All cases pass,** with that of rebuilds, and with the same five seeds of 16b26a0 as the only exception. No stored format has changed since. |

Earlier attempts with 500 files failed from three errors of the script itself.
