# LOSS-55: a copy truncates the current disks that come back one at a time

**Found by** an independent tester of the store.

**Symptom.** A shard on older copies had detected its rollback. The operator put the current disks back one at a time, and each was
truncated to the copy, so all saved files since were lost without anybody's consent.

**Cause.** Sampled hashes reveal two histories only at an equal term and LSN. After a failed election the copies had other terms. A restart
resets the committed LSN to the checkpoint, so ordinary log matching replaced the committed entries.

**Fix.** A leader proposes labeled entries only after the first entry of its term is committed, so a log proves that by itself. A
follower now takes an append that replaces such an entry, within one era, for another history. It logs an error and keeps its log, as it
does for different hashes. Raft never sends such an append, so no other case changes.

**Test.** `tests/reproducers/store/copy-truncates-returned-current-disks.py`.

**Limit.** The proof covers only first entries of terms. A copy of a stopped shard always precedes one. A copy of running disks, which the
manual forbids, need not.

A snapshot from the copies is not guarded either. Two attempts to provoke one lost nothing: with a checkpoint after the copy, and with 45 MB of
later entries.
