# HANG-45: failing renames onto one name time out

- **Found by:** an independent tester of the fix of HANG-36, which caused it.
- **Symptom:** with up to 20 ms between replicas, about 640 of 1,000 renames onto one non-empty directory timed out instead of
  failing with `ENOTEMPTY`.
- **Cause:** the origin queued a rename before it had predicted the result. Failures outdate no prediction, but ran one at a time.
- **Fix:** only a rename that is predicted to have effects is queued. Each predicted failure also makes two queued renames predict
  again, since the first success can make a whole backlog fail. The 1,000 renames now take 0.5 s.
- **Test:** `failing_renames_onto_one_name_run_concurrently` in `crates/service/replica/tests/replica/contention.rs`, and
  `tests/reproducers/transactions/failing-renames-onto-one-name-time-out.py`.
- **Cost:** each predicted failure repeats the fetches of at most two queued renames.
