# HANG-82: peers and clients kept the term of a restored copy

**Found by** an independent tester of the core.

**Symptom.** A copy reached a higher term than the current disks, which were then put back. Once the copy's last leader
was down, calls between shards timed out. A client that had seen the copy ignored every leader of the current disks.

**Cause.** Peers and clients ignored each hint with a lower term, without expiry.

**Fix.** A peer adopts a lower term once no hint has confirmed the known one for 2 s. A wrong hint costs it only time. A
client relies on increasing terms for its provisional replies, so instead a leader on possible copies does not announce
itself to clients.

**Test.** `tests/reproducers/backup/peers-keep-term-of-restored-copy.py`, which also has such a client.

**Cost.** A client's call to a shard on possible copies is not sent, so it fails with `EAGAIN` after its timeout.
