# VERDICT-12: a bundle held a crash that did not replay

**Found.** An independent tester of the harness. A replica lost power while it had a foreign disk, and the unpacked record lacked
its base image.

**Cause.** `bundle` added the base image of the replica's shard, whatever the record named. The download of crashes from agents
had the same mistake: it took a record as complete even if an interrupted download had left out its predecessor.

**Fix.** Both follow the origins that the records name.

**Test.** tests/reproducers/harness/bundle-omits-base-of-foreign-disk.py.
