/* The Flushline client. Link with -lflushline_c. docs/manual/bindings.md introduces it, and docs/spec/semantics.md specifies
 * each operation.
 *
 * - A function that returns int gives a negative errno on failure. ETIMEDOUT and ESHUTDOWN leave the outcome of a
 *   mutation unknown. For a change of the namespace, flushline_fsync tells it. NULL for a required pointer gives EINVAL.
 * - Each call blocks until it has its result, also across a failover. Any number of threads may share a client, but
 *   only one at a time may use a listing, a file or flushline_read_change.
 * - A child of fork must connect again. Its calls on an inherited object fail with ECHILD.
 * - Paths start at the root of the namespace. Inode ids are never reused.
 * - A function whose name ends in _path takes a path instead of an id. It resolves that within the call's timeout, and
 *   follows a final symlink, except for flushline_readlink_path.
 */
#ifndef FLUSHLINE_H
#define FLUSHLINE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define FLUSHLINE_ROOT UINT64_C(1)

typedef struct flushline_client flushline_client;
typedef struct flushline_file flushline_file;
typedef struct flushline_listing flushline_listing;
typedef struct flushline_changelog flushline_changelog;

typedef struct flushline_attributes {
    uint64_t id;
    uint64_t size; /* For a directory, the number of its entries. */
    int64_t atime_ns, mtime_ns, ctime_ns;
    uint32_t mode; /* As st_mode, with the kind. */
    uint32_t uid, gid;
    uint32_t link_count;
    uint32_t device;
    uint32_t block_count; /* In units of 4 KiB. */
    bool has_acl;
} flushline_attributes;

/* Describes the calling thread's last failure. The text is valid until its next one. */
const char *flushline_get_error_message(void);

/* Sessions */

/* All zero gives the defaults. */
typedef struct flushline_options {
    uint32_t timeout_ms; /* Of each call. The default is 30 s. */
    uint32_t umask;      /* Applies to new inodes unless their directory has a default ACL. */
    bool is_async;       /* Mutations may return before they are saved. Confirm them with flushline_fsync. */
    bool disables_leases;
} flushline_options;

/* Acts with the credentials of the process. A NULL `cluster_directory` stands for $FLUSHLINE_CLUSTER. `options` may
 * be NULL. */
int flushline_connect(const char *cluster_directory, const flushline_options *options, flushline_client **client);
/* Returns once all earlier mutations are saved. After EIO, the error message names those that are not. */
int flushline_fsync(const flushline_client *client);
/* Waits for the calls of other threads, and ends the session after an fsync. Each caller gets the result of that fsync.
 * Other calls on `client` then fail with EBADF. */
int flushline_shutdown(const flushline_client *client);
/* Like flushline_shutdown, and frees `client`. Other clients' changes can wait 2 s for a process that exits without
 * either call. */
int flushline_disconnect(flushline_client *client);

/* Names. Each `result` may be NULL. */

typedef struct flushline_xattr {
    const char *name;
    const void *value;
    size_t value_size;
} flushline_xattr;

int flushline_stat(const flushline_client *client, const char *path, bool follows_symlink,
                   flushline_attributes *result);
int flushline_lookup(const flushline_client *client, uint64_t directory, const char *name,
                     flushline_attributes *result);
int flushline_lookup_path(const flushline_client *client, const char *directory, const char *name,
                          flushline_attributes *result);
/* Creates a regular file that has `xattrs` from the start, such as its "system.layout". Fails with EEXIST. */
int flushline_create(const flushline_client *client, const char *path, uint32_t mode, const flushline_xattr *xattrs,
                     size_t xattr_count, flushline_attributes *result);
/* A `stripe_count` of 0 gives the default. */
int flushline_mkdir(const flushline_client *client, const char *path, uint32_t mode, uint16_t stripe_count,
                    flushline_attributes *result);
int flushline_symlink(const flushline_client *client, const char *target, const char *path);
int flushline_link(const flushline_client *client, const char *existing_path, const char *path);
int flushline_rename(const flushline_client *client, const char *path, const char *new_path, bool no_replace);
int flushline_unlink(const flushline_client *client, const char *path);
int flushline_rmdir(const flushline_client *client, const char *path);
/* Fails with ENOENT unless `name` refers to the inode `expected`. */
int flushline_unlink_entry(const flushline_client *client, uint64_t directory, const char *name, uint64_t expected);

/* Inodes */

enum {
    FLUSHLINE_SET_MODE = 1,
    FLUSHLINE_SET_UID = 2,
    FLUSHLINE_SET_GID = 4,
    FLUSHLINE_SET_SIZE = 8, /* EOPNOTSUPP if the file's contents are in a data directory. */
    FLUSHLINE_SET_ATIME = 16,
    FLUSHLINE_SET_MTIME = 32
};

int flushline_getattr(const flushline_client *client, uint64_t inode, flushline_attributes *result);
/* Sets the members of `values` that `fields` names. */
int flushline_setattr(const flushline_client *client, uint64_t inode, uint32_t fields,
                      const flushline_attributes *values);
/* These three return the size of their result, which gets no terminating NUL. They fail with ERANGE if it exceeds
 * `capacity`, unless that is 0. No result exceeds FLUSHLINE_MAX_RESULT_SIZE. */
#define FLUSHLINE_MAX_RESULT_SIZE 32768
int flushline_readlink(const flushline_client *client, uint64_t inode, void *buffer, size_t capacity);
int flushline_getxattr(const flushline_client *client, uint64_t inode, const char *name, void *buffer,
                       size_t capacity);
/* Each name is followed by a NUL. */
int flushline_listxattr(const flushline_client *client, uint64_t inode, void *buffer, size_t capacity);
int flushline_setxattr(const flushline_client *client, uint64_t inode, const flushline_xattr *xattr);
int flushline_removexattr(const flushline_client *client, uint64_t inode, const char *name);

int flushline_setattr_path(const flushline_client *client, const char *path, uint32_t fields,
                           const flushline_attributes *values);
int flushline_readlink_path(const flushline_client *client, const char *path, void *buffer, size_t capacity);
int flushline_getxattr_path(const flushline_client *client, const char *path, const char *name, void *buffer,
                            size_t capacity);
int flushline_listxattr_path(const flushline_client *client, const char *path, void *buffer, size_t capacity);
int flushline_setxattr_path(const flushline_client *client, const char *path, const flushline_xattr *xattr);
int flushline_removexattr_path(const flushline_client *client, const char *path, const char *name);

/* Listings, in byte order. A name that exists throughout appears exactly once. */

typedef struct flushline_entry {
    const char *name; /* Valid until the next call on the listing. */
    uint64_t id;
    uint32_t kind; /* S_IFREG, S_IFDIR and so on. */
} flushline_entry;

int flushline_open_listing(const flushline_client *client, uint64_t directory, flushline_listing **listing);
int flushline_open_listing_path(const flushline_client *client, const char *directory, flushline_listing **listing);
/* Returns 1, or 0 after the last entry. */
int flushline_read_entry(flushline_listing *listing, flushline_entry *entry);
void flushline_close_listing(flushline_listing *listing);

/* File data (docs/spec/data.md) */

/* Keeps `inode` from being freed. `access` is a mask of R_OK, W_OK and X_OK. */
int flushline_open(const flushline_client *client, uint64_t inode, uint8_t access, flushline_file **file);
int flushline_open_path(const flushline_client *client, const char *path, uint8_t access, flushline_file **file);
int flushline_get_file_id(const flushline_file *file, uint64_t *inode);
/* Lets the inode be freed, also if it fails. A second call does nothing. */
int flushline_release(flushline_file *file);
/* Like flushline_release, and frees `file`. */
int flushline_close(flushline_file *file);
/* Raises the size and the block count, and returns 1. If `*truncation_count` is out of date, it only updates that and
 * returns 0; then measure the data again. Start with 0. */
int flushline_report_size(const flushline_client *client, uint64_t inode, uint64_t size, uint32_t block_count,
                          int64_t mtime_ns, uint64_t *truncation_count);
int flushline_report_size_path(const flushline_client *client, const char *path, uint64_t size, uint32_t block_count,
                               int64_t mtime_ns, uint64_t *truncation_count);

/* The changelog (docs/spec/changelog.md), which only root may use */

/* The texts from flushline_read_change are valid until the next call on the reader. Absent members are 0 or NULL. */
typedef struct flushline_change {
    const char *operation; /* "create", "unlink", "rename", "free", "gap" and so on. */
    uint64_t id;
    uint64_t parent;
    const char *name;
    uint64_t new_parent;
    const char *new_name;
    uint64_t replaced;
    flushline_attributes inode; /* The state after the change. A striped directory has it only if all its stripes changed. */
    const flushline_xattr *xattrs; /* All those of `inode`, or NULL if they have not changed. */
    size_t xattr_count;
} flushline_change;

int flushline_register_consumer(const flushline_client *client, const char *consumer);
int flushline_unregister_consumer(const flushline_client *client, const char *consumer);
/* The reader starts after the last acknowledged change of `consumer`. */
int flushline_open_changelog(const flushline_client *client, const char *consumer, flushline_changelog **reader);
/* Returns 1, or 0 once it has caught up. A later call finds later changes. */
int flushline_read_change(flushline_changelog *reader, flushline_change *change);
/* Like flushline_read_change, for a caller that can be interrupted before it has the change. The reader stays before the
 * change, whose texts are in `buffer`. Fails with ERANGE if they exceed `capacity`. */
int flushline_peek_change(flushline_changelog *reader, flushline_change *change, void *buffer, size_t capacity,
                          uint64_t *number);
/* Moves the reader past the change with this `number`. Returns false if another call has done so. */
bool flushline_take_change(flushline_changelog *reader, uint64_t number);
/* Makes later readers start after the last change that this one has read or taken. */
int flushline_acknowledge_changes(flushline_changelog *reader);
void flushline_close_changelog(flushline_changelog *reader);

#ifdef __cplusplus
}
#endif
#endif
