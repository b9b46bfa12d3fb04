# WRONG-113: a repeated `add-shards` added shards twice

**Found** by a review of the journal and the manual, and reproduced by an independent tester.

**Symptom.** After a kill that followed the opening, the repetition added N more shards. After a kill during the proposal, it opened the shards and exited with 4, which made a script repeat it. Shards cannot be removed.

**Cause.** The command added N to the open shards, and nothing recorded whether any command had reported those.

**Fix.** Before it proposes the opening, the command stores the range of shards in `opening.toml` of its cluster directory. It removes that file after it has printed its result, and holds a lock in between. A command with the same N that finds the file reports those shards as its own. The file is not written earlier, because the loser of a race for the placement would then report the shards of the winner.

**Cost.** One more synchronized file. If the interrupted command is never repeated, the next one with the same N adds nothing, and says so. A repetition from another directory does not see the file, and behaves as before.

**Tests.** `suspected/repeated-add-shards-adds-twice-as-many.py` and `suspected/add-shards-fails-after-opening-shards.py`. The test of random commands no longer accepts exit code 4.
