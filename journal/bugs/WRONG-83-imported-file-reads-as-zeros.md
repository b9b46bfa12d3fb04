# WRONG-83: an imported file read as zeros

**Found** by an independent tester of the mount.

**Symptom.** After `flushline import` of a directory or of a listing from `find`, a file that had contents read as zeros up to its size, instead of `EIO`.

**Cause.** A mount takes a file without blocks for a hole. Those sources gave no block count, and the service kept one only beside a layout.

**Fix.** Both give the blocks for the whole size, since a filesystem may count none for a small file. The service keeps such a count also without a layout. It
still drops any other, as the recorded histories of earlier releases require. The digests by which an import resumes ignore it, so one that an earlier release began
still resumes.

**Cost.** A mount without a data directory refuses to read such a file, where it gave zeros. `du` counts it. A source file that was only a hole gives `EIO` too.
Files that an earlier release has imported remain holes: nothing tells them from a file that was extended.

**Test.** tests/reproducers/data/imported-file-reads-as-zeros.py.
