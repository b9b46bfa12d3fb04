# WRONG-114: the status missed a cluster whose machines all had new addresses

**Found** by an independent tester of the manual.

**Symptom.** After all machines had returned with new IP addresses, `cluster status` and `cluster metrics` reported no leader of a shard that served.

**Cause.** Only `cluster up` resolved the host names again. Other commands needed one agent at a stored address.

**Fix.** If no agent answers, a command asks for the cluster state at the current addresses of the host names, and merges it. It moves no machine itself, so the monitor token suffices.

**Cost.** One lookup per host name if no agent answers. A monitor with a read-only directory first tries the old addresses in each scrape.

**Tests.** `manual/status-misses-cluster-with-new-addresses.py`.
