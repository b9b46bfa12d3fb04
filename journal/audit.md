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
