# WRONG-19: two racing commands both succeeded, and one had no effect

**Found by** an independent tester of clusters on several machines.

**Symptom.** Two `add-machine` commands gave two agents one index. Two `add-shards 1` commands added one shard.

**Cause.** Each command changed its own copy of the state, and the merge dropped one change. `add-shards` took the
other's commit for its own.

**Fix.** A first fix let the first machine that answered order the commands. Two commands on both sides of a partition
still both succeeded. A fixed machine would order them, but would forbid `add-machine` once it is lost. A compare-and-swap
on each machine of a majority fails too, because gossip can hide a rival change between two requests.

`Deployment::commit_change` now locks the state on a majority of the active server machines. It stores the state that it
read, then its change, then the change with higher versions, each on a majority. The last step makes it prevail over the
remains of a failed command. This orders `configure`, `rebalance`, the changes of a machine's status and the opening of shards.

**Test.** `changes_need_a_majority_of_the_machines_that_are_not_given_up` and
`changes_take_effect_although_the_first_machine_cannot_store_them` in `tests/cluster/machines.rs`;
`confirmed_change_prevails_over_that_of_a_failed_command` in `control/src/state.rs`; the reproducers
`partitioned-add-machine-is-dropped.py`, `racing-add-machine-shares-one-index.py` and `racing-add-shards-both-succeed.py`.

**Cost.** Without a majority these commands fail after 10 s. Giving up a silent machine needs none, so an operator who gives up
machines that still run can create two majorities. A change takes four round trips instead of two.
