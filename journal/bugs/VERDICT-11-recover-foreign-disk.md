# VERDICT-11: `recover` left a foreign disk in place

**Found.** An independent tester of the harness. `power-on --disk foreign` followed by `recover` gave `scenario-timeout` on a
correct service.

**Cause.** No action undid a foreign disk, so the replica rightly kept refusing it.

**Fix.** As a campaign does, `recover` gives an empty disk to a replica that refuses a foreign one. It does so only if a line gave
the replica such a disk, so that the refusal of its own disk stays a violation.

**Test.** tests/reproducers/harness/recover-keeps-foreign-disk.py.
