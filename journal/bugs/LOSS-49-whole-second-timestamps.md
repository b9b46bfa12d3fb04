# LOSS-49: an import missed renames in its first second

- **Found by:** an independent tester of the clients.
- **Symptom:** On ext4 with inodes of 128 bytes, files that were renamed in the second in which an import began were missing, with exit code 0.
- **Cause:** The filesystem rounded the directories' ctimes down, to before the start time of the import.
- **Fix:** A ctime without nanoseconds is compared with the start time rounded down to 2 s, the granularity of FAT. If the root has such a ctime, the walk begins at the next such boundary, so that earlier changes are not reported.
- **Test:** `tests/reproducers/clients/import-misses-rename-in-first-second.py`. The tester's version required the renames in the second of the command's start, which that wait rules out. It now requires them in the second in which PATH appears.
- **Cost:** Up to 2 s on such a source. If only a submount has whole seconds, its changes in the 2 s before the import can be reported too.
