# OTHER-38: a scrape without any agent overwrote the map

**Found by** an independent tester of the operator's tools, from the code.

**Symptom.** After `add-shards` and with all agents down, a monitor's `topology.toml` lost its addresses.

**Cause.** The state that is derived from `deployment.toml` was cached although no agent had completed it.

**Fix.** A command caches the state only if an agent has answered.

**Test.** `scrape_without_any_agent_keeps_the_map` in `tests/cluster/directories.rs`.
