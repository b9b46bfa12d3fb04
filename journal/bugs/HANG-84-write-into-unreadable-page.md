# HANG-84: one unreadable sector stopped a replica at every start

- **Found by:** an independent tester of the store, on a loop device.
- **Symptom:** a sole replica exited when its log reached the sector, and then reported a corrupt log. A replica of three whose superblock was
  unreadable exited instead of being rebuilt.
- **Cause:** the kernel reads a page before it changes a part of it, so a write of 512 bytes failed and never reached the drive. The simulated
  disk and the test of HANG-30 let any write replace the sector.
- **Fix:** if a write fails with `EIO`, covers the start of its last page, and the rest of that page is unreadable, the file backend pads it with
  zeros and repeats it. That rest is unused: the superblock, the identity and each extent own their pages, and the ring keeps free space after its end.
  A write that begins inside an unreadable page still fails, because the bytes before it may be in use.
- **Test:** `tests/reproducers/store/unreadable-sector-stops-replica-for-good.py`.
- **Cost:** none.
