#!/usr/bin/env python3
"""Deletes the files below a directory that were not modified for some days, and prints each."""

import argparse
import contextlib
import stat
import time

import flushline

#: The id of a parent, a name in it, and the id of the directory that the name referred to.
Link = tuple[int, str, int]


def purge_directory(
    client: flushline.Client, path: str, directory: int, links: list[Link], min_mtime_ns: float
) -> None:
    """Works by id, because `path` may lead elsewhere by now. `links` led to `directory`."""
    for entry in client.scandir(directory):
        child_path = f"{path.rstrip('/')}/{entry.name}"
        # Another client may remove or replace the entry at any time.
        with contextlib.suppress(FileNotFoundError):
            if stat.S_ISDIR(entry.kind):
                child_links = [*links, (directory, entry.name, entry.id)]
                purge_directory(client, child_path, entry.id, child_links, min_mtime_ns)
            elif (
                stat.S_ISREG(entry.kind)
                and client.stat(entry.id).mtime_ns < min_mtime_ns
                and all(client.lookup(parent, name).id == child for parent, name, child in links)
            ):
                client.unlink_entry(directory, entry.name, entry.id)
                print(child_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory")
    parser.add_argument("--days", type=float, required=True)
    arguments = parser.parse_args()
    # Closing the client confirms that all unlinks are saved.
    with flushline.Client(is_async=True) as client:
        path, min_mtime_ns = arguments.directory, (time.time() - arguments.days * 86400) * 1e9
        purge_directory(client, path, client.stat(path).id, [], min_mtime_ns)


if __name__ == "__main__":
    main()
