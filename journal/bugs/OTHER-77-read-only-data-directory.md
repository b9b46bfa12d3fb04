# OTHER-77: A read-only node could not read a read-only data directory

**Found.** An independent tester of the assumptions about NFS and FUSE. Each read gave `EIO`.

**Cause.** The mount opened every object for writing.

**Fix.** A read-only node opens objects for reading.

**Test.** tests/reproducers/public/read-only-data-directory-gives-eio.py
