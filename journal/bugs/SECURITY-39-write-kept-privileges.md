# SECURITY-39: a write kept a capability or setuid that another client had set

- **Found by:** independent testers of suspected bugs and of the public interfaces.
- **Symptom:** A user had a file open for writing, and root gave it a capability on another mount. The user rewrote the file, and it kept the capability. Setuid remained likewise.
- **Cause:** The kernel and the mount decided from the attributes that they had last seen.
- **Fix:** Before the mount reports writes, it reads the capability, and the mode if a writer lacked `CAP_FSETID`, and removes what it finds. The reads run beside the flush of the object.
  Before its own `chmod` with setuid or setgid, or its own new capability, it does the removals of earlier writes, so that `cp -p` keeps what it sets.
- **Rejected:** A read before each write would cost it a round trip, because a file that is being written gets no lease.
- **Cost:** One or two reads for each report. The removal can follow the write by a second, or until `close` or `fsync`. It also takes a privilege that another client has set within that time after the write.
- **Tests:** `suspected/write-keeps-capability-of-other-client.py` and `mount/write-removes-only-earlier-privileges.py`.
