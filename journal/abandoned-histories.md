# Fencing abandoned histories

After `cluster resume`, the shard reused the terms and LSNs of the history that it had given up. A replica that returned
with that history passed log matching, or won the election. The options were compared on paper, and the last was built.

| Option | Objection |
|---|---|
| Remove the absent members | It does not cover `accept-rollback`, where the abandoned disk belongs to a present member. |
| A history id in the superblock and in every message | It changes stored formats, and two ids have no order. |
| Raise the term by a constant | Two resumptions from one disk collide, and applied entries cannot be truncated. |
| Eras: ranges of terms, numbered by the clock | Terms get 16 digits. They stay below 2^53, and no stored format changes. |

A snapshot for every log of an earlier era would be simpler than the rule in `lineage.rs`. But a new leader's snapshot can
precede entries that the follower helped to save, so even a resumption without any loss would reduce them to one copy.

The fault `abandoned-history` abandons only internal entries. The consensus tests in `eras.rs` abandon writes too.

The first version of `lineage.rs` trusted any log that *ended* in its leader's era, and passed all simulations. The model in
`models/tests/replication/eras.rs` refuted it in 7 steps: a forced replica appends one entry of the new era, and a replica
of another history wins the next election before that entry is committed. Only an *applied* entry proves a shared history.
It also showed a limit. A shard that served from restored disks has reused log positions, and a leader that has not yet learned
of the new era's first commit would match them. So a newer disk may return only after the replicas have applied that entry.
