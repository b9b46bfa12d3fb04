# WRONG-120: an import gave its destination the project of the listing's root record

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** The destination left the project of its parent. Creates there passed that quota, and renames out of it gave `EXDEV`.
- **Cause:** The import operation ignores `system.project`, but the root's attributes are set with setxattr.
- **Fix:** The import omits that attribute for the root too.
- **Test:** `clients/import-applies-listed-project-to-root.py`.
