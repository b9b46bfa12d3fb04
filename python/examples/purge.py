#!/usr/bin/env python3
"""Deletes the files below a directory that were not modified for some days, and prints each."""

import argparse
import contextlib
import stat
import time

import flushline


def purge_directory(client: flushline.Client, path: str, min_mtime_ns: float) -> None:
    for entry in client.scandir(path):
        child = f"{path.rstrip('/')}/{entry.name}"
        # Another client may remove the entry at any time.
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISDIR(entry.kind):
                purge_directory(client, child, min_mtime_ns)
            elif stat.S_ISREG(entry.kind) and client.stat(entry.id).mtime_ns < min_mtime_ns:
                client.unlink(child)
                print(child)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--days", type=float, required=True)
    arguments = parser.parse_args()
    # Closing the client confirms that all unlinks are saved.
    with flushline.Client(is_async=True) as client:
        purge_directory(client, arguments.directory, (time.time() - arguments.days * 86400) * 1e9)


if __name__ == "__main__":
    main()
