# Reports that lead to a next step

A nightly on two cores ran to its end and said `inconclusive`. Only a warning before the first progress line named the cause.
The page listed the first lost writes of a crash by number, and its commands worked only in the directory of the run. This entry
was written afterwards, from the code, and the alternatives were not built.

| Problem | Alternative | Chosen |
|---|---|---|
| The machine is too small. | Refuse by the count of cores, which does not tell their speed or who else uses them. | End the run once it has kept the cores busy for about 12 s and a third of its operations have not returned. The outage of a whole cluster leaves a smaller backlog over that time. |
| Which load to advise | The rate that was served, which leaves no capacity for the backlog of an outage. | Half of it, as a command that also scales the phases, the groups and the required rates. |
| A shortage of CPU time misses several requirements. | One piece of advice for each, which hides the cause. | Only the lower load. |
| The lost writes of a crash | Read the crash record for each page, although it may have stayed on an agent. | The checker puts them in the report, with sectors and log positions. |
| Commands depend on the directory. | Print a `cd` first, which a copied line loses. | Absolute, quoted paths. `tests/report.rs` runs the printed commands, those of the crashes from `/`. |

The charts ended one interval before the load did, so that all points had comparable throughput. A fault near the end then seemed
never to recover. They now continue until the last result, and mark the end of the load.
