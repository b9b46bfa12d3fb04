# WRONG-100: a congested leader granted a lease that it treated as expired

- **Found by:** an independent tester of suspected bugs.
- **Symptom:** A `chmod` returned without waiting for a holder, whose `fstat` then gave the old mode.
- **Cause:** A leader counts a lease from the arrival of the holder's latest request. Under congestion it dropped that step after a cache miss, but still
  granted with the mutation's reply, and so counted from an older request.
- **Fix:** The table remembers the latest `sent_at` whose arrival it has recorded, and renews for no later one.
- **Cost:** One cache miss of that holder.
- **Tests:** `suspected/congested-leader-grants-expired-lease.py` and `only_a_request_whose_arrival_is_recorded_renews_its_holder`.
