# WRONG-95: the collector deleted contents that an `O_PATH` descriptor or a bind mount referred to

**Found** by an independent tester of the mount.

**Symptom.** After a file was replaced, a read through an `O_PATH` descriptor or a bind mount of it gave `EIO` instead of the old contents.

**Cause.** Only an `open` gets a handle in the service. The kernel sends no request for those references.

**Fix.** With a local data directory, a mount opens the object before it removes a file's last name, and keeps it until the kernel forgets the inode.

**Still open,** after a removal by another mount, and on a file server. The mount cannot tell such a reference from an unused entry of the kernel's cache. It would need a
handle for every inode in that cache, which costs two log entries per lookup, and would keep removed files for as long as any machine caches them. On NFS an open object does not
survive a deletion by another machine. The result is `EIO`, never wrong contents.

**Cost.** One `open` and one `close` of the object for each removal of a written file.

**Tests.** In tests/reproducers/data: collector-deletes-contents-behind-path-descriptor.py, and the expected failure remote-removal-deletes-contents-behind-path-descriptor.py.
