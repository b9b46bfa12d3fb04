# SECURITY-50: `fsck --repair` left stripes with other ACLs than their directory's

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** After a shard was restored from an earlier copy, `fsck` reported `clean`, but a revoked user could still create half of the names of a striped directory.
  A recreated stripe had no ACL, so its mask became the permissions of the owning group, and no project, so its files escaped the quota.
- **Cause:** `fsck` compared, and its correction copied, only the mode and the owner.
- **Fix:** Both also cover the ACLs and the project, with the new correction `PutStripe`. One function names the extended attributes that stripes copy.
- **Cost:** A new variant of an admin request.
- **Tests:** `operator/repair-keeps-revoked-acl-on-stripe.py`, and the striped directory in the operator's `damaged_records.rs`.
