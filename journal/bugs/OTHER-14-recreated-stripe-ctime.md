# OTHER-14: fsck --repair leaves a striped directory with a wrong ctime

- **Found by:** a review of the code.
- **Symptom:** after `fsck --repair` recreated a stripe, the directory's ctime was 4.3 s ahead, and stepped back later.
- **Cause:** after a change of the times, stripe 0 stores the negated change counts of the others. A recreated stripe has the
  count 0, so the sum wrapped. Corrections of counts and permissions also kept the ctime.
- **Fix:** the repair resets the change count of stripe 0 together with the new stripe, and each correction advances the ctime.
  The review also noted three definitions of a call that needs all stripes. They stay as they are, because they answer different
  questions. The server sees the locks. The client and the checker see only the arguments, which do not show whether a removed
  name is a striped directory, so such a removal gets no priority after a failover. That affects only its latency.
- **Still open:** `tests/reproducers/simulation/striped-rmdir-waits-behind-backlog.py`. Behind 40,000 lookups on a slow simulated CPU, the
  rmdir has not executed 5 s after the failover, while a chmod ends within 0.3 s. Behind more than 4,096 mutations of its own
  session, the chmod waits too, for that session's window.
- **Rejected:** priority for every rmdir. The client cannot tell which are striped, so the backlog of a recursive removal would overtake all older calls.
- **Test:** `recreated_stripe_does_not_move_the_ctime_into_the_future` in `tests/cluster/damage.rs`.
- **Cost:** none.
