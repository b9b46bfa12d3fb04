# SECURITY-9: an operator's eviction expires

- **Found by:** an independent tester of the core.
- **Symptom:** a client that was evicted while its transaction was in doubt could mutate again after 130 s.
- **Cause:** the resolution added a reply record to the evicted session, and the release of that record deleted the eviction too.
- **Fix:** a session with a permanent eviction is never released.
- **Test:** `crates/service/replica/tests/replica/outages.rs`.
- **Cost:** such a session keeps those reply records.
