# Mutation testing

**Problem.** Batches of handwritten bugs repeated each other, so their detection rate said little. `scripts/test-mutations` draws
from the 8,343 mutations that cargo-mutants 27.1 lists for the state machines, but no sample had ever finished: each mutation
needed a build of the whole executable, and each job 2.5 GB.

## One executable for the sample

| Option | Result |
|---|---|
| A development build for each mutation, in one tree per job | The first version. No sample finished. |
| Each mutated function starts with `if mutation == N { return { mutated body } }` (chosen) | 196 of 200 mutations share one optimized build. The other four, such as changed constants, get an incremental build of about 30 s. |

`cargo check` of the mutated crate decides whether a mutation compiles; 40 of the first 240 did not. Checks and builds together took 17
minutes with 4 jobs, on a 32-core machine at a load average near 100. The CPU limit now doubles from stage to stage, so that an
interrupted run still has a result for the whole sample. The build is a release build, so overflow checks and debug assertions detect nothing.
