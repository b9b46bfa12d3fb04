# Commands that can be repeated

A review found nine ways in which a command reported a false success or left a cluster that no command could repair.

| Problem | Options | Choice |
|---|---|---|
| A new member adopted a used disk file. | Refuse, erase or rename it. | Rename. An unattended rebuild has the same fault and cannot ask anyone, and the file may be the only copy of its data. |
| Ports moved after `down` and `up`. | Release the reservations earlier, or bind with `SO_REUSEADDR`. | The second, which also covers connections in `TIME_WAIT`. A port now moves only if it cannot be bound, not after any failed start. |
| Machines exchanged their addresses. | Resolve names at each connection, or record a move. | Record it, because clients hold only addresses. A move needs the agent's confirmation, so a wrong DNS answer changes nothing. A stopped agent identifies itself by its disks. |
| One full machine stopped `up`. | Skip the machine, or start it from its older state. | Start it: after a full stop, the restart rule waits for every member. |
| A reader locked `topology.toml`. | Try the lock once, or lock another file. | Another file that only the owner can open, since commands and agents waited too. |
| The exporter lost its listener. | Restart `tiny_http`, or accept connections ourselves. | A fixed pool of threads with `httparse`, which also bounds the descriptors. |
| Cancelled rebuilds used up member indexes. | Reuse indexes, or bound the cancellations. | Bound them. Fencing, the map and the checker all rely on an index being final. With two spare machines that never start a server, a rebuild now takes 4 indexes, and one for a member that keeps returning takes 2. Both were unbounded. |

`tests/cluster/random_commands.rs` kills random commands and repeats them. It found two races that reading had missed. A
repeated `upgrade` met an agent that was still restarting, and now waits for it. An agent saw a killed `up` disconnect only
after its repetition had connected, and ended the deployment; the newest connection now owns it.

Seeds 1 to 200 found two more. A killed `rebalance` had stored its moves without sending them, and its repetition waited for
moves that no agent knew of (seeds 30 and 150). The commit of a killed `add-shards` arrived after its repetition had read the
state, which then failed instead of continuing.

With all these fixes and those of [lost records](lost-records.md), seeds 1 to 200 all ended healthy at their first attempt. Five processes of a debug build took 7 minutes on 24 shared cores.
