# VERDICT-31: external partition is a violation

- **Found by:** an independent tester of the harness.
- **Symptom:** With external faults, a partition between two server machines gives a false `violation`.
- **Cause:** The controller sees no outage, and the agents probe no link.
- **Fix:** The agents probe their links with external faults too. A period counts only while the load agents reach both ends, so the loss of a machine excuses nothing new.
- **Cost:** Two TCP handshakes per second for each agent and other server machine.
- **Still open:** An agent that restarts loses its periods and probes no more, so a partition between two such agents is missed.
- **Test:** `tests/reproducers/harness/external-partition-is-a-violation.py` and `partition_remains_and_machine_outage_is_removed`. `partition-after-restarts-is-a-violation.py` is an expected failure.
