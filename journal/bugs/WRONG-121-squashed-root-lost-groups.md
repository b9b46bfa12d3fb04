# WRONG-121: a mount with root squash dropped the supplementary groups of root

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** Root, in group 100, got `EACCES` for a create in a directory that this group may write. `fs` on the same node succeeded.
- **Cause:** The mount reads no groups for uid 0, which needs none unless it is squashed.
- **Fix:** With root squash it reads them, for mutations, opens and its own reads. Those reads carry the first 1,024 groups, so that more no longer fail every lookup.
- **Cost:** On such a mount, each request of root reads its status in `/proc`, like that of any other user.
- **Test:** `mount/squashed-mount-drops-supplementary-groups.py`.
