# HANG-137: the ACLs of hidden stripes overfilled a full shard

- **Found by:** an independent tester of the service.
- **Symptom:** A shard was low on space, and a user set ACLs of 16 KB on directories that had only a hidden stripe there. No call failed until the
  reserve and the log were full. Then every mutation of that shard timed out, removals too.
- **Cause:** A setxattr needed space only on the shard of stripe 0, although every stripe stores a copy of an ACL or a project.
- **Fix:** Setting either needs space on the shard of every stripe, as a mkdir does. The checker permits that `ENOSPC`.
- **Cost:** Such a call now fails while any of those shards is low on space.
- **Test:** `store/acl-on-stripes-overfills-shard.py`.
