# VERDICT-39: `replay` lacked the base image of a lost agent

- **Found by:** an independent tester of the fix of VERDICT-27.
- **Symptom:** A run lost an agent between the download of its crash records and that of their base image. `replay` then failed every crash, although the agent was back.
- **Cause:** The run wrote `remote.json` only for a missing record.
- **Fix:** It does so for any missing file on which a reported crash builds.
- **Test:** `tests/reproducers/harness/lost-agent-keeps-base-image.py`.
