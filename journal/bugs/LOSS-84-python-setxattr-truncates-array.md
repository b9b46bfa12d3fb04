# LOSS-84: Python stored a part of a buffer of wide elements

- **Found by:** an independent tester of the clients.
- **Symptom:** `setxattr` and `create` stored 4 of the 32 bytes of an `array.array("d")`.
- **Cause:** The size was `len(value)`, which counts elements.
- **Fix:** The value is converted with `memoryview(value).tobytes()`.
- **Cost:** None.
- **Test:** `leases/python-setxattr-truncates-array.py`.
