# The restart rule

## Problem

Raft assumes that a disk never forgets. If replicas A and B commit an entry, and B returns with an old disk while A is
down, B and C elect a leader without the entry. With the `old-disk-votes` mutant, a scripted test shows it, and the
random fault test finds a violation at seed 28.

## Options

| Option | Result |
|---|---|
| Rejoin under a new id through a membership change | Not built. It needs somebody to notice that the disk is old, and an old disk looks valid. |
| Ask enough peers to intersect every quorum (2 of 2, 3 of 4) | The starting design. **Unsafe with five replicas**, see below. |
| Ask all peers, which discard the responses that they have counted | **Unsafe with five replicas**: a response can still be in the network. |
| Ask all peers, which also replace the nonce that responses must echo | Chosen for release 0.1.0. |
| Ask 3 of 4, and relay restarts to the fourth in every response | Built later, with one more step than expected; see `membership.md`. |

The counterexample: replica 4 acknowledges an entry to leader 0, loses its disk, and asks 1, 2 and 3, none of which has
the entry yet. Then 3 acknowledges it, and 0 commits with 0, 3 and the forgotten acknowledgement. Now 1, 2 and 4 are a
quorum without the entry. Intersection protects the quorums that were complete at the restart, not those still forming.

stateright finds both counterexamples by search, in 51 s and 91 s, so the tests replay a short trace instead. For the
chosen rule it finds none, with one replica that can lose data:

| Replicas | Campaigns | Restarts | States |
|---|---|---|---|
| 3 | 2 | 2 | 350,976 |
| 3 | 3 | 1 | 930,022 |
| 5 | 2 | 1 | 12,436,411 |

## Details that the first design missed

- **Nothing needs to be stored.** The first design had a persistent "rebuilding" flag for a second crash during catch-up. But an
  old disk lacks that flag too, so the rule runs at every start, which also covers the second crash.
- **The floor can vanish.** A reported position may be an uncommitted tail that is later truncated, and then no
  candidate qualifies. A replica below its floor keeps asking and uses each peer's lowest answer.
- **Being behind is normal.** After a whole shard loses power, two replicas are often behind the third, and one of
  them must vote. So only proof of data loss makes a learner.
- **Position 0:0 is ambiguous.** A bulk-loaded disk and an empty one both have an empty log. Replaying the log onto the
  empty one would silently omit the initial files, so a replica without records demands a snapshot.
- **An empty shard must not start.** The first version let replicas that were all empty elect a leader. A shard that
  had lost every disk would then have answered `ENOENT` for saved files.
