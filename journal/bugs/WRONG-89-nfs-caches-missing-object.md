# WRONG-89: On NFS, a file that was opened while empty gave `EIO`

**Found.** An independent tester of the assumptions about NFS and FUSE. It lasted 30 s after another mount's `close`.

**Cause.** NFS caches a failed lookup until the directory's attributes expire, and the mount took that for a lost object.

**Fix.** After `ENOENT` on a network filesystem, each call on an object fetches the attributes of its bucket from the server, and those of `objects` if the
bucket is missing too. It then tries again. That includes the collector's removal, which could leak an object.

A second tester showed that on version 3 the bucket's times can miss a change within their unit. Before it fails with `EIO`, the mount now tries to create a
symlink of the object's name. That always reaches the server, and `EEXIST` drops the cached lookup. If the object is really lost, the mount removes the symlink
again (tests/reproducers/public/nfs3-cached-missing-object-gives-eio.py).

**Still open.** By the code, a node that may not write the directory cannot create that symlink. On version 3 it can keep the `EIO` until the bucket changes again, unless its
NFS mount has `lookupcache=positive`.

**Cost.** On NFS, the `open` of a file without an object needs one to three further round trips.

**Test.** tests/reproducers/public/nfs-cached-missing-object-gives-eio.py
