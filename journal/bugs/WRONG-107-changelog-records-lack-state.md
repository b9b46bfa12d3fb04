# WRONG-107: changelog records lacked an inode, or gave one stripe as the directory

- **Found by:** an independent tester of the features.
- **Symptom:** Of the links that one import added to a file, only the first record had `inode`. C and Python gave the size and the link count of stripe 0
  as those of a striped directory.
- **Cause:** The first record consumed the state. The C library copied the stored form of one stripe.
- **Fix:** Later records copy the state. C and Python merge the stripes, and omit `inode` if the record lacks one.
- **Cost:** In C and Python, a record that changes only some stripes, such as a change of the times alone, has no `inode`.
- **Tests:** `features/imported-link-record-lacks-inode.py` and `features/python-changelog-gives-one-stripe-as-directory.py`.
