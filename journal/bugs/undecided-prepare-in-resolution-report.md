# A wrong report of resolved prepares went unnoticed without a decision

- **Found by:** an independent review of changed tests.
- **Symptom:** Since the fix of HANG-25, `wrong-retirement` accepted a report that passes a prepare which is never decided.
- **Cause:** A report covers only the prepares that its receiver decides, and only a decision names that shard in the history.
- **Fix:** Once every other shard has received such a report, the deciding shard is among them, so it is a violation. With two shards the rule is as strict as before.
- **Limit:** If only some shards received one, the history cannot tell it from a correct report. No decision exists that it could retire.
- **Test:** `report_resolution_without_decision` in the checker's histories.
