# HANG-105: One user's files used up the mount's descriptors

**Found.** Independent testers of quotas and of large sizes. The mount then failed for all users, permanently.

**Cause.** A file kept the descriptor of its object until a report succeeded, and each report needed a further one. A report that a quota refused was repeated
every second, for ever.

**Fix.** The last release closes the object, and a report measures it by its name, without a descriptor. After `EDQUOT`, only the file's next use repeats the
report. Objects keep at most half of the process's descriptors. Any further one is opened for each call, and synced after each write, because no descriptor
would remain to get the error of its writeback.

**Cost.** Files beyond that limit are slow to write.

**Test.** tests/reproducers/features/refused-files-exhaust-mount-descriptors.py and tests/reproducers/size/descriptor-limit-wedges-mount-permanently.py
