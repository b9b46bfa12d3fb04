# VERDICT-34: the checker accepted any deleted inode

- **Found by:** an independent tester of the harness, by reading.
- **Symptom:** A `get_deleted` that returned wrong attributes, or an inode that never existed, gave `pass`.
- **Cause:** The model kept no deleted inodes.
- **Fix:** It keeps the last 1,024 of each shard, and compares the whole result. Another inode is a `wrong-result` until the first one is dropped.
- **Test:** The three scenarios `get_deleted_inode_*` in `checker/tests/histories/rules/results.rs`.
- **Cost:** One more read of the model per deletion, and up to 1,024 inodes per shard.
