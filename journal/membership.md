# Membership changes and restarts without all voters

## Problem

A restarted replica waited for every peer, because its disk could be old. So one destroyed follower and one rebooted
follower stopped a shard, four of five replicas could not restart one, and no member could be replaced.

## How a change is agreed

| Option | Result |
|---|---|
| raft-rs's own configuration changes | Not built. They take effect when applied, and a quorum is always a majority of the voters, so two exclusions among five would leave two copies. |
| One entry per change, counted by the new voters only | **Unsafe with an old disk.** A includes C and commits with C alone. A forgets it, asks only B, and elects with B. The model finds it (`NoJointQuorum`). |
| One entry, counted by both memberships until it is known to be committed | Not built. That knowledge is in memory, so after a power loss of A and B both would wait for the excluded C again. |
| Two entries, as in Raft's joint consensus, for every change | Chosen. The second entry proves that the first was committed, so a flushed log alone says whom a restart must ask. |

Joint consensus also makes a replacement one change. Promoting D and then removing the dead C would pass through a quorum
of three among A, B and D.

An excluded member still counts toward the size of a quorum. Every quorum is then a majority of the same set as before,
and exclusion is only a promise about who will not be in it. raft-rs cannot express that, so it now has a voter that
never answers, and `Configuration::has_quorum` decides elections, commits and read rounds.

## Four of five

`restart-rule.md` has the counterexample: the leader that was not asked still counts a forgotten acknowledgement.

| Option | Result |
|---|---|
| Responses carry a counter of the restarts that their sender has seen | Safe for restarts by argument, at 8 bytes. Not built: the leader would not learn *who* restarted, so it would count a second live process of that member again. |
| Messages carry each member's latest process, and the receiver discards that member's responses | Not enough, by argument. The peers that answered can restart too and forget what they knew. |
| The same, and any newly learned process discards *all* counted responses | Chosen. It costs 13 bytes per member in each message, and one round trip of commit delay per restart. |

Process ids are ordered. With unordered ones, two processes that start together can be accepted in opposite orders by two
peers, and both count.

The price is tolerance: five replicas survived two old disks, and now survive one. The random fault test damaged any two
of five before, and now damages two unless both are old.

## Models

| Model | Bounds | States |
|---|---|---|
| Restart rule, 3 replicas | 2 campaigns, 2 restarts | 732,105 |
| Restart rule, 3 replicas | 3 campaigns, 1 restart | 1,055,020 |
| Restart rule, 5 replicas, 3 of 4 peers asked | 2 campaigns, 1 restart | 33,398,051 |
| Exclusion and inclusion, 3 replicas | 3 changes, 2 campaigns, 1 old disk | 10,934,602 |
| Addition and replacement, 4 replicas | 1 change, 2 campaigns, 1 old disk | 41,212,006 |
| Addition and replacement, 4 replicas | 2 changes, 1 campaign, 1 old disk | 20,012,223 |

None has a violation. Adopting an uncommitted membership, trusting the own disk's, skipping the joint quorum and counting
an excluded member each have one. No model has two restarts among five replicas, or two live processes of one member.

## What the first design missed

- **A blank voter blocked the shard.** With voters A and B, a blank A abstained, so nobody could be elected to rebuild it.
  The first fix let A vote once the excluded C had answered with data, and failed the test in which C is formatting for
  space. C is irrelevant: B is in every quorum, so it has every saved entry.
- **A non-voter must not set the floor.** Its uncommitted tail would bar every voter from campaigning.
- **A removed member must not receive its removal.** With the longest log and no right to campaign, it could block the
  election that the joint configuration still needs it for.
- **`force-start` stopped working,** since B and the excluded C are no quorum. A forced vote now lets excluded members
  count, and the winner appends that membership.
- **A witness can lose its disk after it has answered.** A, B and C save an entry, and A goes down. B returns with an old
  disk and gets its floor from C. Then C returns blank, its new answer lowers that floor, and B, D and E elect a leader
  without the entry. The random fault test had stopped combining an old disk with another damage, so a review found this,
  and a scripted test confirmed the loss. The floor now stays until every voter has answered. The random test combines
  them again, and seeds 0 to 5,999 pass. The models do not have this case.

## Cost of exclusion

While C is excluded, losing A stops the shard. In virtual time, C was a voter again 39 ms after its partition ended at the
median, and 87 ms at most (seeds 0 to 49). The timeout is 1.5 s so that the nightly's outages of 1 s cause no change.
