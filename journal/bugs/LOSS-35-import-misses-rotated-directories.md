# LOSS-35: an import missed rotated directories

- **Found by:** an independent tester.
- **Symptom:** After two directories had exchanged names, one subtree was imported twice and the other was missing, with exit
  code 0.
- **Cause:** The walk opened each directory again by its path. It also checked the ctime of a directory before it examined
  the last names, and read one entry with several calls by name.
- **Fix:** A directory is opened in the descriptor of its parent, of which 128 stay open, and otherwise by path. Either way
  it must have the device, inode number and birth time of the emitted entry, or it is reported. Each entry is read through
  one descriptor, and the ctime check follows the last entry.
- **Test:** `exchanged_directory_is_listed_by_descriptor_or_reported` in `crates/client/transfer/src/tree.rs`, and
  `tests/reproducers/clients/import-misses-rotated-directories.py`.
- **Cost:** An open and a close for each entry, and 128 more descriptors. WRONG-55 covers filesystems that change their
  inode numbers.
