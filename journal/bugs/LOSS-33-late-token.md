# LOSS-33: a late token cost a mount its open files

**Found.** An independent tester of the mount. One call came between `rotate-secrets --finish` and the new token. A minute later the
open unlinked files were reclaimed.

**Cause.** That call stopped the client. The mount continued in a new session, and nothing renewed the handles of the old one.

**Fix.** Each second the mount checks whether its client has stopped, and then opens those files again in a new session, until that
succeeds. The token must arrive within the 60 s for which the old handles last.

**Test.** tests/reproducers/mount/late-token-reclaims-open-files.py.

**Cost.** Such a file is reclaimed only after the old handle has expired too.
