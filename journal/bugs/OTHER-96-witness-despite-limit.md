# OTHER-96: a new cluster could get a witness despite `--max-witnesses 0`

**Found** by CI on overloaded cores, where the scripts of HANG-19 and SECURITY-18 each failed once because the fourth machine had a disk.

**Cause.** `cluster up` detached the agents before it stored its settings. A detached agent places witnesses by itself, and could do so by the default limit.

**Fix.** A new or restored cluster stores its settings first.

**Tests.** Those two scripts, which need the race to show it. No test forces the race.
