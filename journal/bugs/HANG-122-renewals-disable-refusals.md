# HANG-122: lease renewals disabled the refusal of an overload

**Found** by an independent tester of overload.

**Symptom.** A process that used its cache and offered 1.75 times its job's limit got no refusal. Its median call took 4.4 s instead of 0.8 s.

**Cause.** The client took any reply with an idle leader's grant as proof that its queue would drain, and raised the limit of its backlog. Renewals, id grants and
the calls of a light job pass the leader's queue, so they get that grant in any overload. Their queue delay of 0 also made a slow leader look like an outage.

**Fix.** Only the grants of requests that held a shared credit count, because only those change the credits. Their moving average must show spare capacity too,
so one fast reply among slow ones starts no burst. Other replies can raise the known queue delay, but not lower it.

**Tried.** An average that started at "busy" refused the first burst of a new client, which `only_a_leader_without_spare_capacity_causes_refusals` showed.
It now starts at "idle" whenever the queue is empty.

**Test.** `overload/lease-renewals-disable-overload-refusal.py`.
