# LOSS-14: a repeated import left out files and exited with 0

**Found.** An independent tester of the clients. After an interrupted import, the user emptied the destination and imported again.
Only 440,416 of 600,000 files existed.

**Cause.** The repetition skipped as many leading files as the marker counted, although nothing keeps those files in place.
Checking that the destination is empty would have left the same loss after the removal of any one file.

**Fix.** A repetition sends every entry again, as it already did for trees and pipes, and the shards report the names that exist.
The marker's count only shows the progress.

**Test.** `resumed_import_creates_the_missing_files_below_its_checkpoint` in tests/fs/transfer.rs. It replaces a test with the
same setup that required the skipped file to be absent, which is this bug.

**Cost.** Resuming the import of a listing file takes time for the files that are already saved.
