# CRASH-4: the checker's memory grew under a backlog

- **Found by** developers, when checks of large runs were killed for lack of memory.
- **Cause.** While a prepare is unresolved, its shard keeps every later access to find conflicts, and every later notice to check its order.
- **Fix.** From a prepare's age of 5 s on, both move to temporary files every 5 s. With the decisions of one shard dropped for 58 s under
  4,000 operations/s, `check` needed 21 MiB more than without the fault, and now needs 9 MiB more.
- **Tests.** `accesses_since_an_old_prepare_need_a_file`, `read_source_before_spill`, `list_source_before_spill` and
  `spills_keep_the_order_by_lsn_and_arrival`.
- **Cost.** A history of under 3 minutes can now need temporary files, and a shard up to two more descriptors.
- **Open.** A window of 128 ms is in memory as a whole, and a deferred read keeps the results that it may return. Both grow with a backlog.
  `checker-memory-grows-with-released-backlog.py` shows the first: 148 MiB for the notices that 28 s have held back.
  `memory-grows-while-prepare-is-unresolved.py` still fails too, with 33 to 37 MiB against its limit of 32. It measures `sim`, so it includes the backlog
  of the simulated servers and clients; `check` alone needs 8 MiB more for that history.
