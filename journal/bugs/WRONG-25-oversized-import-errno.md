# WRONG-25: an import above 96 KiB gives EINVAL

- **Found by:** an independent tester of transactions.
- **Symptom:** `Client::execute` with seven files of 16,000 attribute bytes gave `EINVAL` instead of `E2BIG`.
- **Cause:** the client emptied such a call so that it fits in a frame.
- **Fix:** the client keeps the parents and names, and replaces the variable bytes by one byte more than the limit, so the server
  applies its checks in the documented order.
- **Test:** `tests/reproducers/transactions/oversized-import-gives-einval.py`.
- **Cost:** none.
