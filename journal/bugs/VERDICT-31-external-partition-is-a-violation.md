# VERDICT-31: external partition is a violation

- **Found by:** an independent tester of the harness.
- **Symptom:** With external faults, a partition between two server machines gives a false `violation`.
- **Cause:** The controller sees no outage, and the agents probe no link.
- **Fix:** The agents probe their links with external faults too. A period counts only if the load agents reached both ends during a part of it, so the loss of a machine excuses
  nothing new. It then counts whole: with only that part, a partition of 3.5 s before a long outage was still a `violation`.
- **Restarts:** An agent that restarted lost its periods and probed no more, and after a reboot its times were converted with the old clock.
  The controller now takes the periods of such agents twice a second, and converts each report with the clock reading in it. That also
  starts the probes of a new process. A link that is down at an agent's first probe counts if any process of that agent ever reached the peer.
- **Cost:** Two TCP handshakes per second for each agent and other server machine, and two calls per second to each agent that may restart.
- **Test:** `external-partition-is-a-violation.py`, `partition-before-outage-is-a-violation.py`, `partition-after-restarts-is-a-violation.py` and `partition-across-reboots-is-a-violation.py`
  in `tests/reproducers/harness`, and `partition_remains_and_machine_outage_is_removed`.
