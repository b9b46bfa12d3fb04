# VERDICT-58: the rule for a shard's refusal demands no backlog

- **Found by** the second reading of the changed tests. No script shows it, because no mutant refuses a transaction that is stuck.
- **Cause.** `check_shard_refusal` tests only the time that the mutation has waited. The protocol also demands that older transactions finished meanwhile.
  Before shards refused anything, a mutation that was stuck without a fault was an `unexplained-timeout`.
- **Open.** The evidence is in the shard's history, and the rule runs on the clients' side. A light process need not have seen any other result of that backlog, so its
  own history cannot supply it without false violations.
- **The committed log is not enough either.** A leader counts any older transaction's request that ends, also one that fails before it prepares, whose
  entry looks like that of a single shard's call. A rule that demands a decision or a resolution would raise false violations, and one that
  accepts any entry would hold under any load. The leader has to record which request it has counted. This was read, not tried.
