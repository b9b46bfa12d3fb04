# SECURITY-20: a lookup on the mount succeeds after a chmod has revoked the search permission

**Found by** the promise audit, in one run of CI.

**Symptom.** An unprivileged `stat` on a mount resolved a name that had entered its directory only after that directory
got mode 700. No walk of atomic steps has that result. The call had waited over 200 ms between two requests.

**Cause.** The kernel checks the search permission with a getattr, and then sends the lookup, which the mount executed
as root. A local filesystem has the same two instants, but on the mount a kernel lock or an outage can separate them by
seconds. `getxattr` had the same gap.

**Fix.** The mount sends both with the caller's credentials, so the service checks the permission at the instant of the
read. The kernel still decides alone where the mount cannot reproduce its check, because a wrong refusal would be worse:
for uid 0, with a capability that overrides permissions, for a hidden thread or borrowed credentials, and with
`--cache-timeout`.

**Test.** `tests/reproducers/mount/lookup-follows-revoked-permission.py`, and the check `paths` of
`tests/promise_audit`.

**Cost.** Each lookup of a user other than root reads `/proc/PID/status`. Older kernels drop the dentry of a name whose
revalidation fails, which unmounts the filesystems below it (OTHER-17). Linux 7.3 did not, in 40 such races.
