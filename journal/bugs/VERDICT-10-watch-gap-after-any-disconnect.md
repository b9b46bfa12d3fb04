# VERDICT-10: a client's first lost connection interrupted all its sessions

**Found.** An independent tester of the harness. Two shipped scenarios failed on processes, because a watcher got gaps when a
follower was killed.

**Cause.** The scenarios were right. A client core starts with a map without addresses, and learns only the members that have
changed. After a lost connection the driver reads the stored map, and passed all its records to the core. Each looked like a moved
member, so the core resent the requests and restarted the subscriptions of every shard. The simulator has no stored map.

**Fix.** The driver passes only the changed members, as it does at its start.

**Test.** tests/reproducers/harness/shipped-scenario-fails-on-processes.py.
