# VERDICT-62: a consumer and `add-shards` gave a false `wrong-changelog`

**Found by** an independent tester of the harness.

**Symptom.** On processes, a campaign with a consumer of the changelog and one `add-shards` ended with `violation`.

**Cause.** The agent copies the consumers to an added shard by entries whose label was `Internal`. The checker took the load's own
registration there for the first. The simulator did not copy consumers, so it never reached that step.

**Fix.** Such an entry has the label `ConsumerAdded`, which the checker executes as a registration. The simulator copies consumers as it
copies quotas. The rule is unchanged, and now also judges the pages before the load's own registration.

**Test.** `harness/added-shard-with-consumer-is-a-violation.py`.

**Cost.** One more variant of a stored label. Earlier releases read it as `Internal`. A simulated seed with both consumers and growth has other events.
