# CRASH-4: the checker's memory grew under a backlog

- **Found by** developers, when checks of large runs were killed for lack of memory.
- **Causes.** While a prepare is unresolved, its shard keeps every later access to find conflicts, and every later notice to check its order.
  A slow read kept the results that it might return. A window of 128 ms was in memory as a whole, with all the notices that a backlog released in it.
- **Fixes.** From a prepare's age of 5 s on, accesses and notices move to temporary files every 5 s. Slow reads share the
  [versions of the model](../checker-batches.md), which move there at the same age. A window ends once a load process has twice its average number
  of records in it, and the notices beyond four per waiting entry move to a file at once. A decided prepare [keeps no accesses](../checker-under-faults.md).
  The mutations that timed out or were lost, which any later entry can name, move to a file with the other state of a long run.
- **Result.** The notices that 28 s had held back cost `check` 148 MiB. With a fixed limit of 16,384 records per window they cost 84 MiB, with
  fewer notices in memory 67 MiB, and with a limit that follows the average rate 22 to 24 MiB.
- **Tests.** `checker-memory-grows-with-released-backlog.py`, `accesses_since_an_old_prepare_need_a_file`, `versions_for_an_overdue_read_need_a_file`,
  `failed_mutation_moves_to_a_file_and_executes_at_most_once`, `read_source_before_spill`, `list_source_before_spill`, `each_item_is_taken_once_at_its_lsn_and_a_backlog_is_spilled` and
  `burst_gives_one_report_whether_it_is_pushed_read_or_followed`.
- **Cost.** A history of under 3 minutes can now need temporary files, and a shard up to three more descriptors.
- **Open.** `memory-grows-while-prepare-is-unresolved.py` measures about 30 MiB against its limit of 32. It runs `sim`, so it includes the backlog
  of the simulated servers and clients. The peak of `check` grows by 15 MiB for that history, and by 24 MiB for one of 150 s, which matches the size of the
  mutations that timed out. Both end before the first spill. A mutation that executed although it timed out still stays in memory.
  The windows of a check on several machines have no limit on their records.
