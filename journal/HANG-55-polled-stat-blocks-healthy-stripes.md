# HANG-55: polled stat blocks healthy stripes

- **Found by:** an independent tester of transactions and imports.
- **Symptom:** While one stripe is down, a periodic `stat` with a short timeout blocks creates on the healthy stripes for seconds instead of 50 ms.
- **Cause:** Each `stat` doubles the coordinator's lock timeout.
- **Fix:** None yet. The bug is open.
- **Test:** `tests/reproducers/transactions/polled-stat-blocks-healthy-stripes.py`, an expected failure.
