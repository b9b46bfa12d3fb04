# The acceptance runs

All at 7c66f95, in a release build on a VM with 32 AMD EPYC cores.

## Twenty consecutive nightlies

These are all the attempted seeds. Each passed with 400 failovers, and no spurious election, timeout or refused
operation. Two soaks ran beside them. From seed 7013 on the machine was
slower. A sample after the last run showed 6% of steal time, so we suspect its host.

| Seed | To verdict, s | Stall p50, ms | Stall p99, ms | Healthy p99, ms | CPU per operation, µs |
|---|---|---|---|---|---|
| 7001 | 92.1 | 270 | 341 | 20 | 180 |
| 7002 | 91.1 | 269 | 328 | 18 | 176 |
| 7003 | 89.3 | 269 | 316 | 18 | 163 |
| 7004 | 90.8 | 268 | 315 | 18 | 169 |
| 7005 | 91.2 | 268 | 318 | 18 | 178 |
| 7006 | 90.9 | 269 | 318 | 18 | 176 |
| 7007 | 92.0 | 269 | 305 | 19 | 182 |
| 7008 | 90.3 | 268 | 307 | 18 | 171 |
| 7009 | 91.0 | 268 | 312 | 18 | 177 |
| 7010 | 90.7 | 269 | 312 | 19 | 172 |
| 7011 | 90.0 | 267 | 319 | 19 | 170 |
| 7012 | 90.6 | 269 | 307 | 20 | 174 |
| 7013 | 104.3 | 293 | 411 | 104 | 177 |
| 7014 | 107.4 | 297 | 436 | 131 | 180 |
| 7015 | 105.0 | 290 | 429 | 123 | 181 |
| 7016 | 106.3 | 299 | 524 | 143 | 179 |
| 7017 | 105.2 | 294 | 423 | 122 | 185 |
| 7018 | 99.0 | 283 | 346 | 64 | 188 |
| 7019 | 100.5 | 284 | 357 | 59 | 188 |
| 7020 | 100.0 | 284 | 368 | 57 | 188 |

The CPU target of 150 µs is met on the idle VM of [baseline.md](baseline.md), but not on this one.

## Mutants and the promise audit

All 25 mutants are detected, at the rates in docs/simulation.md. The audit passed seeds 21, 22 and 23, for 150 s each and
with 2.3 million calls in all.

## Soak

`campaigns/soak.toml` ran beside a control with `namespace.files=30000`, in which the initial files are all changed early.
Both passed. The control's servers stayed at 44 to 66 MiB in the samples from minute 20 on. Its controller still grew, from
110 MiB at minute 20 to 141 at minute 59, against 138 to 187 with a million files. So the guess that changed initial files
explain all of that growth was wrong. New files, the notice history and the report's records are the candidates for the
rest, which has not been attributed.
