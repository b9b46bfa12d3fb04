# HANG-71: a repeated abort made a healthy shard report a rollback

**Found by** an independent tester of the harness, first in a simulation.

**Symptom.** After two power losses a shard that had lost no saved entry served nothing until `accept-rollback`.

**Cause.** It had withheld an abort from a peer whose check was pending. The check ended in an unsaved entry, and the
peer's repeated vote then got the abort with its LSN. The second power loss dropped that entry, and the repeated check
took the LSN for a lost one.

**Fix.** The answer to a repeated vote also waits until the end of the latest check is saved.

**Test.** The reproducer `repeated-abort-causes-false-rollback.py`.
