# OTHER-94: `fsck` found no leader over a link with a round trip of 180 ms

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** It exited with 3 and "has no serving leader" for a healthy cluster, whatever `--timeout` was.
- **Cause:** Each attempt gave a new connection 500 ms for three handshakes and the reply.
- **Fix:** It starts with the 2 s of `cluster status`, and doubles that, up to 10 s, after each attempt that lacks a leader.
- **Cost:** A paused replica delays each pass by 2 s instead of 0.5 s.
- **Test:** `operator/fsck-finds-no-leader-over-delayed-link.py`.
