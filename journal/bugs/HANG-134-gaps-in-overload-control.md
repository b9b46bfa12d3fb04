# HANG-134: gaps in overload control and handovers

Open, and without a test. No fix has been attempted.

**Found** by independent testers of sizes and of overload.

**Evidence.** `expire_histories` visits every history in one step, which deposed a leader after the removal of 480,000 leased files. A mutation beyond the session's
window waits outside the queue for credits, so its overload counts as a burst. Loss between a leader and only its clients causes no handover.
