# The default mix of sampling strategies

## Problem

A campaign tests one state per crash. Which states expose a store bug in the fewest crashes?

## Measurement

`cargo run --release -p flushline-store --features mutants --example rank_strategies` runs the store's model test with
one mutant and one strategy, from seed 0 until 100 detections or 5,000 power losses. The test also kills the process,
stalls flushes and fails commands. It detects a bug only by a wrong recovery; the checker's send-time audit needs no
crash and is not involved. A cell is the mean number of power losses per detection.

| Strategy | `frontier-at-flush-completion` | `no-flush-after-recovery` | `manifest-before-data` | `stale-log-tail` | `failed-flush-counts` | First weight | Weight |
|---|---|---|---|---|---|---|---|
| `keep-few` | 7 | 15 | 1 | 6 | 147 | 10 | 25 |
| `uniform` | 7 | 18 | 1 | 8 | 208 | 10 | 15 |
| `address-order` | 5 | 23 | 2 | 21 | 172 | 5 | 12 |
| `drop-few` | 15 | 106 | 2 | 8 | 312 | 15 | 10 |
| `prefix-with-gap` | 16 | 42 | 2 | 10 | 2,504 | 15 | 7 |
| `torn-write` | 13 | 60 | 2 | 20 | 2,501 | 15 | 5 |
| `lose-all` | 4 | 18 | 2 | never | 116 | 15 | 20 |
| `prefix` | 10 | 47 | 3 | never | 555 | 10 | 4 |
| `keep-all` | never | never | 10 | never | never | 5 | 2 |
| Mix of the first weights | 9 | 32 | 2 | 16 | 333 | | |
| **Default mix** | 6 | 21 | 2 | 11 | 200 | | |

## Choice

The weights follow the ranking, except that `lose-all` stays high: it is best on two mutants, although it cannot leave
a gap. The new mix needs about a third fewer crashes on four mutants, on the seeds that it was chosen with. Every
strategy keeps some weight, because five mutants are not all bugs.

The first weights assumed that `uniform` finds almost nothing. That holds for long log prefixes in a window of 10,000
writes. But most windows hold a few writes, and these bugs need a write to be lost, not a long prefix to survive.

`flushline explore` does not use the mix. Its aim is many distinct recoveries, and states that lose almost everything
all recover the same log, so it takes the strategies in turn.
