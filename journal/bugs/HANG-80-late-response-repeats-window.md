# HANG-80: one late response repeated a whole snapshot window

**Found.** CI: the rebuild test of HANG-23 failed once. In 32 further runs the link carried 1.4 to 2.3 times the snapshot, and the test's limit is 2.5.

**Cause.** The retransmission timeout was twice the last interval of the responses. On a slow link that interval varies by a factor
of five, so a short one was followed by a timeout, and each timeout queued another 2 MiB.

**Fix.** The timeout follows the longest recent interval. A timeout repeats only the oldest chunk, unless that was already outstanding at the previous one.
The link then carried 1.2 times the snapshot in 47 of 48 runs, and 1.4 times in one.

**Test.** `late_response_repeats_one_chunk` in crates/service/consensus/tests/replication/retransmission.rs, and the unchanged
tests/reproducers/store/rebuild-repeats-chunks-on-slow-link.py.

**Cost.** After a reconnection that loses a whole window, the transfer waits for two timeouts instead of one: 0.75 s instead of 0.25 s on a fast link.
