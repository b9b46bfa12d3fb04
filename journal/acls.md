# POSIX ACLs

## The problem

`setfacl` failed, and an import omitted every file of a directory with a default ACL. [Access control lists](../docs/spec/acls.md) states the result.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where is an ACL? | In the inode's own record, with copies on hidden stripes. A lock, a fetch or a lease of the inode then covers it. | With the other large extended attributes, each permission check would need a second object. |
| How does a check know of one? | By a flag in the mode, which was a spare bit of the record. Every reply has it, so the mount needs no read to learn that there is none. | Decoding the record's tail in every check of another user. |
| Who applies the umask? | The server, in two new operations. The mount sends the old ones unless the parent has shown an ACL. | A client that reads the default ACL first creates a file with mode 666 if that is removed in between. |
| When is a traverse unchanged? | Never after a write of a directory that has an ACL. | Comparing the ACLs, since such writes are rare. |

## The kernel's extra request

With `FUSE_POSIX_ACL`, each permission check of another user's inode is a getattr and then a getxattr. Without a lease, the second would be a third
round trip for each component, also in a cluster without ACLs. The first version answered any request for an ACL for 10 ms after any reply without
the flag, so `getfacl` could miss another client's change. Now only the same thread's next request after a getattr is answered in that way.

## Measurements

[The data directory](data-directory.md#measurements) has the instruction counts of a cluster without ACLs: at most 0.9% more. These are medians on a mount, in three runs
of a development build on three cores of a busy machine, so only large differences count:

| Call | Time |
|---|---|
| `stat` of ten components under leases, by root, the owner | 231 to 384 µs |
| By another user, with `--no-acls` | 291 to 307 µs |
| By another user, without an ACL | 310 to 417 µs |
| By another user, with an ACL on each directory | 495 to 830 µs |
| Create | 3.0 to 3.6 ms |
| Create under a default ACL | 1.9 to 3.5 ms |

So another user's path costs the mount 5 to 43% more even without an ACL. That misses the aim of 3%, which only `--no-acls` meets.

## What the comparison with ext4 found

`tests/mount/acls.rs` makes the same random calls on ext4, on two mounts and in the library. After the first correction below, 60,000 calls agree, of which 17,710 give `EACCES`.

- **Call 25,855:** the library let a caller unlink a name with write permission from one group entry and search permission from another. Linux demands both from one.
  The service, the documents and the checker's model all had this error, so 1,500 simulated seeds had passed. On a mount, the kernel's own check hid it.
- **Call 2,047:** Linux lets only the owner of a sticky directory change its `user.` attributes, and the service lacks that rule. It is no rule of ACLs,
  and the kernel enforces it on a mount, so the test sets such attributes only on files.

The checker's model detects the mutants `chmod-keeps-acl-mask` and `stripes-lack-acls` in 15 of 15 seeds, and `acl-keeps-path-version` in 7.
