# WRONG-105: with an outdated map, commands omitted added shards

**Found** by an independent tester of the changelog and of quotas.

**Symptom.** On a node whose files predate `add-shards`, `quota show`, `changelog read` and `changelog status` omitted the added shard and exited with 0.

**Cause.** They enumerated the shards that the client knew, which learns of others only in the background.

**Fix.** `Client::fetch_shard_count` asks for the first unknown shard, which fails only after the client has fetched a new map. Every enumeration that must be complete starts with it.

**Cost.** One round trip for each such command, for a process's first mkdir, and for each pass of a changelog reader.

**Tests.** `features/outdated-map-omits-added-shards.py`, and `features/outdated-map-limits-default-stripes.py` from a tester of the fix, which had missed the default stripe count.
