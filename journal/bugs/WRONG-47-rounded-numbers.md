# WRONG-47: an import rounded JSON numbers

- **Found by:** an independent tester of the clients, as a lead.
- **Symptom:** The time 1700000000.123456789 became .123456700, and the size 9007199254740993.0 changed.
- **Cause:** A number with a fraction or an exponent passed through an `f64`.
- **Fix:** Its digits are parsed as text.
- **Test:** `numbers_keep_all_their_digits` in `crates/client/transfer/src/listing/mod.rs`.
