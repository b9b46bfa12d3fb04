# OTHER-18: `fs batch` ignored the durability of a close

- **Found by:** an independent tester of the clients.
- **Symptom:** After an async open, a sync close returned `saved: false`.
- **Cause:** The close used the handle of the open.
- **Fix:** `OpenFile::with_durability` sets that of the close.
- **Tests:** The reproducer.
