# SECURITY-48: an export listed a mode without the ACL that it belonged to

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** An export during `setfacl -b` listed a file with mode 660 and no ACL, a state that it never had. The owning group could write the imported copy.
- **Cause:** The export read the attributes, the names of the extended attributes and each value separately. The import of a local tree did the same.
- **Fix:** For an inode with an ACL or with extended attributes other than a layout, the export ends with [`get_acls`](SECURITY-47-setfacl-gave-mask-to-group.md). It takes the mode,
  the owner and the ACLs from that, and reads the inode again, up to 16 times, if they have changed meanwhile. The import of a tree calls `fstat` again after
  the extended attributes, and repeats both until the ctime and the permissions are unchanged. Since writes can change the ctime during every read, it also
  accepts nine equal reads in a row. After 64 attempts it reports an omission.
- **Cost:** One more read for an exported inode with ordinary extended attributes, and one more `fstat` for each inode of an imported tree.
- **Tests:** `clients/export-gives-acl-mask-to-group.py` and `clients/tree-import-gives-acl-mask-to-group.py`.
