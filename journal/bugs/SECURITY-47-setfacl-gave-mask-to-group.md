# SECURITY-47: two concurrent `fs setfacl` opened a private file to its owning group

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** Two commands added a named user each to files with mode 600. Up to 4% of the files then had `group::rw-`, which neither had asked for.
  `fs getfacl` could print the same entry.
- **Cause:** The command found no ACL, and then built one from a mode that it read with a second request. By then the group bits were the mask
  of the other command's ACL.
- **Fix:** The new read `get_acls` returns the mode, the owner and both ACLs from the inode's one record. Leases cover it, and the checker's model and the ACL workload have it.
- **Rejected:** Repeating the reads until the mode is equal before and after them misses an ACL that is removed and set again. Comparing the
  ctime instead never ends for a busy directory.
- **Cost:** A new operation and a new result on the wire. The commands need one read instead of two or three.
- **Test:** `clients/concurrent-setfacl-gives-mask-to-group.py`.
