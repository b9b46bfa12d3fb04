# SECURITY-6: a mount without descriptors opened files as root

**Found.** An independent tester who followed up the leads. A user filled the mount's descriptor table with large listings, and
then opened root's file of mode 600.

**Cause.** Any failure to read `/proc/PID/status` gave an empty status. That meant no groups, and an unknown capability set,
which counted as an override of permissions.

**Fix.** An unknown thread has no capabilities. A failed read, other than of a thread that `/proc` does not show, fails the call
with `EAGAIN`. The temporary files of listings get at most half of the descriptors, so a user cannot cause that failure.

**Test.** tests/reproducers/leads/mount-without-descriptors-opens-as-root.py, and `temporary_file_needs_a_permit` in
crates/client/mount/src/operations/name_log.rs.

**Cost.** A caller outside the mount's PID namespace can no longer open a file through a supplementary group or a capability,
unless it is root.
