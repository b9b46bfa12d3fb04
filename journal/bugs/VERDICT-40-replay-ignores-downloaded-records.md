# VERDICT-40: `replay` called downloaded records missing

- **Found by:** an independent tester of the fix of VERDICT-27.
- **Symptom:** After a run had lost one agent, `replay` reproduced no crash once the others had stopped, although their records were in the run directory.
- **Cause:** With `remote.json`, it replayed only on the agents. That was a regression of the fix of VERDICT-27.
- **Fix:** It replays the local records too, and names the absent agents if a crash is reproduced nowhere.
- **Test:** `tests/reproducers/harness/replay-ignores-downloaded-records.py`.
