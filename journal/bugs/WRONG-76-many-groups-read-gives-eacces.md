# WRONG-76: a user with over 1,024 groups got a wrong `EACCES`

- **Found by:** an independent tester of the fix of SECURITY-29, which caused it.
- **Symptom:** Lookups and `getxattr` gave `EACCES` while another client changed the directory between groups that were all the user's.
- **Cause:** A request has at most 1,024 groups. After a refusal, the mount repeated the read with the inode's current group, and reported a second refusal although the group could have changed again.
- **Fix:** The second refusal of a caller whose rights the request cannot express gives `ESTALE`, so the kernel checks the permission again. That includes a capability of a user namespace.
- **Test:** `tests/reproducers/mount/many-groups-read-gives-eacces.py`.
- **Cost:** While the permissions change, such a caller can get `ESTALE` where `EACCES` would be right, and must repeat the call.
