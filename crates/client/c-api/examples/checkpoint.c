/* Creates the checkpoint files of one rank of a parallel job, and prints those that its directory has then.
 *
 *     cc checkpoint.c -I../include -L../../../../target/release -lflushline_c -o checkpoint
 *     FLUSHLINE_CLUSTER=my-cluster ./checkpoint /step-1 RANK FILE_COUNT
 */
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include <flushline.h>

static int check_result(int result, const char *subject) {
    if (result < 0) {
        fprintf(stderr, "%s: %s\n", subject, flushline_get_error_message());
        exit(1);
    }
    return result;
}

static void write_file(flushline_client *client, const char *path, const char *layout, uint64_t size) {
    flushline_xattr xattr = {.name = "system.layout", .value = layout, .value_size = strlen(layout)};
    flushline_attributes file;
    check_result(flushline_create(client, path, 0666, &xattr, 1, &file), path);
    /* A real program writes to its data servers here, and measures the data again for each report. */
    uint64_t truncation_count = 0;
    uint32_t block_count = (uint32_t)((size + 4095) / 4096);
    while (!check_result(flushline_report_size(client, file.id, size, block_count, file.mtime_ns, &truncation_count),
                         path)) {
    }
}

static void print_directory(flushline_client *client, const char *path) {
    flushline_attributes directory, file;
    flushline_listing *listing;
    flushline_entry entry;
    check_result(flushline_stat(client, path, true, &directory), path);
    check_result(flushline_open_listing(client, directory.id, &listing), path);
    while (check_result(flushline_read_entry(listing, &entry), path)) {
        char layout[256];
        check_result(flushline_getattr(client, entry.id, &file), entry.name);
        int size = check_result(flushline_getxattr(client, entry.id, "system.layout", layout, sizeof layout),
                                entry.name);
        printf("%s %o %" PRIu64 " %" PRIu32 " %.*s\n", entry.name, (unsigned)file.mode, file.size, file.block_count,
               size, layout);
    }
    flushline_close_listing(listing);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) {
        fprintf(stderr, "usage: %s DIRECTORY RANK FILE_COUNT\n", arguments[0]);
        return 2;
    }
    const char *directory = arguments[1];
    int rank = atoi(arguments[2]), file_count = atoi(arguments[3]);
    flushline_client *client;
    flushline_options options = {.umask = 022, .is_async = true};
    check_result(flushline_connect(NULL, &options, &client), "connect");
    int result = flushline_mkdir(client, directory, 0777, 0, NULL);
    check_result(result == -EEXIST ? 0 : result, directory);
    for (int index = 0; index < file_count; index++) {
        char path[4096], layout[64];
        snprintf(path, sizeof path, "%s/rank-%d.%d", directory, rank, index);
        snprintf(layout, sizeof layout, "server-%d", index % 8);
        write_file(client, path, layout, 5000 * (uint64_t)(index + 1));
    }
    check_result(flushline_fsync(client), "fsync");
    print_directory(client, directory);
    return check_result(flushline_disconnect(client), "disconnect");
}
