# HANG-104: with leases, frequent failovers timed calls out

**Found** by an audit, because `campaigns/full-coverage.toml` had not run at its full size since the leases were added. An independent tester of overload
traced it and wrote the script.

**Symptom.** With one dead holder and a leadership transfer every 1.5 s, a chmod timed out after 15 s. The phase `short-faults` of the campaign allows 100 timeouts.
With seed 411 it had 3,492 on processes and 10,626 in the simulator, but 3 without leases.

**Cause.** Each leader counted the 2.2 s for a recorded holder from its own election, and deleted the record only after that. Terms under 2.2 s made no progress.
The wait of a new era had the same defect.

**Fix.** While a leader waits for the leases of earlier terms, it logs the remaining time every 0.1 s: `Expiring` for each holder that has not answered, and
`SetEraWait` for the era. Every leader that has such an entry was elected after it was written, so the time is an upper bound for that leader too. A renewal needs a
saved `Caching` record, as before, which restores the full time. The same simulation now has no timeout in that phase, and passes.

**Rejected.** One record for the whole shard cannot tell a holder that has been dead for several terms from one that the last leader renewed.

**Cost.** Disk format 7. Up to 22 entries after a failover while a holder is silent, and one more for each holder that needs over 0.1 s to find the leader.

**Not covered.** Each leader still restarts the 60 s of a pin, which delays only the freeing of a removed inode (WRONG-116).

**What remains.** At `27223e79`, the simulation passes with the seeds 9201 and 9203, which have 6 and 5 timeouts in that phase. Seed 9202 has 243 and is `inconclusive`, but has none with
`--set load.leases=never`. That was not traced. Each newly dead or partitioned holder still adds one wait, which may suffice. The campaign was not repeated on processes.

**Tests.** `overload/frequent-failovers-block-change-of-leased-file.py`, and the tests of short terms in `crates/service/lease/src/table/records.rs`.
