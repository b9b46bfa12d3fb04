# A register with ballots for the operator's changes

## Problem

A command locked a majority of the agents, and wrote three states in turn over a merge by version. An agent merged each of them into the state
that it gossips, so a change took effect before it was decided, and could tie with a later one. That caused WRONG-19, 45, 50, 53, 58, 59, 63, 66, 73, 75,
HANG-77 and 87, each with its own patch, and none of the code ran in the simulator. Selecting machines by address or name caused LOSS-52, 57 and 61 to 64.

## Design

`control::register` is one instance of Paxos for each revision of the cluster state. The voters of a revision decide the next one, so a change of
the voters needs no further protocol. Only chosen values enter the gossip, which therefore is the learner. The state that a command reads still
merges all agents' copies, because rebuilds place members without the register.

| Question | Choice | Rejected on paper |
|---|---|---|
| The protocol | One instance for each revision | One long-lived CASPaxos instance needs a separate procedure to change its voters. Shard 0's log is unavailable just when machines must be replaced. |
| A command that is preempted after its proposal | A revision names the proposals of the last 16, so the command learns whether it has won. | Running the change again. `add-shards` and `rebalance` are not idempotent. |
| Full filesystems | Two slots that are overwritten in turn, with room for the state to double | A temporary file and a rename. Alternating slots save one sync, but damage to the newer one silently revives the older. |
| The stored form | MessagePack with field names | Postcard would freeze the wire layout of the state. JSON cannot have the cluster map's keys. |
| A machine without its files | It counts only if all voters answer, until a later proposal has named its random id. | Counting only its acceptance, once it has promised again. A promise from before the loss can still complete another proposer's quorum. |
| A new machine | It is draining, and so has no vote, until its agent runs. | Making it active at once. A failed addition to one machine then leaves one voter of two. |
| A lost majority | `force-drain`, whose decision has a higher generation | The earlier exceptions for a drain and its end, which both sides of a partition could use without knowing. |
| A lost half | The half with the first voter may drain a silent machine. It intersects every majority, so this is safe. | The same rule for every change, which would leave a setting on one machine of two. |

The register has one key, and a value states its own quorum size. Nothing needs more yet.

## Names

A machine that the register adds gets 48 random bits. The others derive their id from the cluster's and their index, so no stored file had to grow, which a start
on a full filesystem requires. One rule replaced three heuristics for addresses: an argument is refused if it also matches a machine that was removed while
the selected one existed. A machine that is removed and then added again at its address thus stays accessible by that address.

## Checks

| Check | Size | Finds |
|---|---|---|
| `models/tests/register.rs`, on the real state machines | 756,068 states for three voters, one erasure and a change of voters; 173,743 for two voters and the half rule | `accepted-value-ignored`, `blank-acceptor-counts`, and the fork of a forced decision |
| The simulation of the register, on the real merge | 100 episodes of 1,000 steps for each seed | Both mutants |

Uniformly random erasures detected `blank-acceptor-counts` in none of ten seeds. The simulation now erases a machine with
the latest decision, stops another one, and starts a command from the oldest state. The model with one retry for both commands did not finish in 100 s with three voters, so only the second retries there.

On five real agents, of which one to three were killed about once a second for 60 s, four operators ran `configure`, `drain-machine` and `add-machine`,
and a quarter of the changes were killed. The 2,912 reads and writes of one setting were linearizable. That script is no test of the project, and has no control.

The tests on real processes found one error: after a forced drain, `remove-machine` checked the failure domains again, and refused.

## What remains

- A majority quorum does not tolerate an acceptor that is rolled back with its machine while the other copies are absent. That needs quorums that intersect in two voters.
- A change that a killed command has left accepted takes effect only with the next command, however late.
- `change-address` stays outside the register, because it must work while the cluster is down.
- The resolution of conflicting placements stays, for files of earlier releases, forced decisions and moved unopened shards. Its reproducers no longer reach it, and only a unit test does.
- A campaign's own `add-shards` in the simulator merges its placement directly.
