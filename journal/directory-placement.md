# Placing new directories

## The problem

A hash of the parent and the name chose each directory's shard. A path of depth 12 then needs about 8 of 16 shards, so one dead shard took half of
all deep paths. The hash also chose shards that were dead or full, which failed a mkdir whose parent was healthy.

## Options

A script placed six trees of depth 12 on 16 shards, breadth first and depth first, with ten files in each leaf. *Resolving* is the share of paths that survive
one dead shard other than the root's, averaged over the shards. *Largest* is the most files on one shard, over the mean.

| Rule | Resolving | Largest |
|---|---|---|
| A hash for every directory | 48 to 51% | 1.1 to 1.8 |
| A hash below the root, and the parent's shard otherwise | 83 to 94% | 1.3 to 15.5 |
| The same, but a hash after 16 subdirectories, or if the parent's shard has 1.5 times the hashed one's inodes | 75 to 93% | 1.1 to 1.5 |
| The same with a margin of 2 inodes | 81 to 93% | 1.2 to 1.5 |
| The same with a margin of 32 inodes | 85 to 93% | 1.2 to 1.5 |
| A margin of 2, and a hash after 4 subdirectories | 81 to 93%, and 5 points less for a wide tree | 1.1 to 1.4 |

- **A fixed number of top levels** was not built. A client that calls by id does not know the depth, and a tree below one long prefix would have one shard.
- **Sizes alone** react too late if a job makes its directories first and fills them afterwards. The number of subdirectories is known in time.
- **The small margin** spreads the first few directories of a new cluster, which are its top levels. A larger one leaves 16 empty directories on one shard.
- **Comparing with one hashed shard,** and not with the mean, needs two answers however many shards there are.
- **The leader could decide,** which would be exact, but a call has no way to say that its shard is only a suggestion, and calls are stored.

The margin of 2 was built first. An import into one new directory on a real cluster then lost *all* its paths with one shard, as it had before, because the
averages hide the shard of a common prefix. So a parent's first subdirectory, also the root's, now stays unless the excess is 32 inodes. For 1,000 chains below a prefix
of two directories the worst shard costs 7% instead of all. With a margin of 4,096, the largest shard of 200 chains had twice the mean, because no chain ever moved.

The client gets its facts from ordinary reads: `statfs` of a shard, and `getattr` of the parent. So they pass the output gate, and a shard that cannot
confirm its leadership or flush does not answer. A shard that is low on space now reports no free space, which `df` should have shown anyway.
An import asks all shards once and then counts its own entries.

## On a real cluster

16 shards of three replicas on 32 cores, before and after the rule with a margin of 2, three runs each in turn:

| | Before | After |
|---|---|---|
| Of 200 chains of depth 11 below the root, those that resolve without shard 5 | 101 to 105 | 174 to 180 |
| Their 2,200 mkdirs, 200 at a time | 0.44 s | 0.18 to 0.21 s |
| An import of 3.5 million files in 5,760 leaves | 7.6 to 8.3 s | 6.5 to 6.9 s |
| Its largest shard, over the mean | 1.04 to 1.10 | 1.30 to 1.45 |

## The worst shard

The averages hid that a shard takes every path below the directories that it holds. With eight top-level directories, the worst shard left 61%.
But all paths need the root's shard anyway, so the directories that carry large shares can stay there for free. A second script placed eleven trees, among them
binary and random ones, breadth first, depth first and in a random order, with six seeds each. The table has the worst of all those runs.

| Rule | Paths lost with the worst shard | Largest |
|---|---|---|
| The rule above | 77% | 1.5 |
| Stay on the root's shard while the product of the ancestors' subdirectory counts is at most 8 | 37% | 1.9 |
| The same up to 32 | 34% | 8.2 |
| The top four levels stay until the root's shard has twice the inodes of the hashed one, and 64 more | 34% | 1.5 |
| **The same, with the smaller of two hashed shards** | 20% | 1.4 |
| The same for three levels, and a hash after 8 subdirectories | 28% | 1.4 |
| Four levels, and a hash after 8 subdirectories | 29% | 1.4 |

The product estimates a directory's share well if siblings are made first. Depth first, most of them do not exist yet, and whole subtrees stayed.
The depth costs up to three `lookup_parent` calls, only if the decision depends on it, and never for a directory that the process has made.

`fs batch` then made four trees of depth 12 on real clusters of 16 shards, with two, five or eight top-level directories. By the ids of their directories, the worst shard
leaves 88 to 92% of the paths, and the largest has 1.1 to 1.3 times the mean number of files.

No rule can know whether `/a` will be a deep tree or one flat directory. A new cluster's first 16 directories used to spread, and now stay together
unless each is filled before the next is made. That is how the subdirectories of any parent in a filled cluster already behaved.

## One mechanism

At first only `Client::mkdir` used the placer, and the core still hashed an `AUTOMATIC_ID`. The core now runs the placer, so `Driver` gets the same
placement, and the simulator's random calls exercise it under faults. A query that takes over 1 s stays pending, and counts as failed until it has an answer.
The rest of the load names its shards, by the same hash as before, so the campaigns keep their shares of cross-shard operations. An import has a placer
of its own, because it counts files before it sends them.

## Cost

A process's first mkdir in a directory that it did not create takes one more round trip, and up to 1 s if a hashed shard is down. Most mkdirs
and rmdirs below the top levels are no longer transactions.

## What remains

- A shard that died within the last second can still be chosen. One that has just filled up costs a mkdir a second attempt. An import notices neither after its start.
- Processes that all read a parent before any has created its subdirectory each see an empty parent, and stay on its shard.
- Directories never move, so files that are added later can still unbalance the shards.
- A directory cannot be listed while a transaction that changes it is in doubt. A transaction changes the entries of at most two, and only
  those that were prepared when their deciding shard stopped are in doubt. So the bound is twice the transactions in flight with that shard.
  Placement makes them rarer, but under renames between all of 8 shards, 21 in doubt still blocked 5 of 7 healthy directories.
