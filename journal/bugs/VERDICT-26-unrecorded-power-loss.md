# VERDICT-26: `disk serve` only logged a crash that it could not record

- **Found by** an independent tester of the harness, by reading.
- **Symptom.** With a full `--output`, or two servers on one, a power loss by `at=N` had no record. The test went on, and `replay` exited with 0.
- **Cause.** The error went to the interrupted write, which fails with `EIO` in any case.
- **Fix.** The disk keeps the crash, and `power-on` fails until it has written the record. A server locks its crash directory.
- **Tests.** `power_stays_off_until_the_crash_is_recorded` and `served_disk_refuses_an_output_directory_that_is_in_use`.
