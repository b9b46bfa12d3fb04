"""Lock calls on one file through two directories. Usage: file_locks.py FUNCTION DIRECTORY..."""

import contextlib
import fcntl
import multiprocessing
import os
import random
import signal
import sqlite3
import struct
import sys
import threading
import time
from multiprocessing.connection import Connection

FLOCK_FORMAT = "hhqqi4x"
Call = tuple[str, int, int, int]


def open_file(directory: str) -> int:
    return os.open(f"{directory}/file", os.O_RDWR | os.O_CREAT)


def execute_call(descriptor: int, call: Call) -> int:
    """Returns 0 or the errno, or for a test whether it found a conflict."""
    kind, mode, start, length = call
    try:
        if kind == "flock":
            fcntl.flock(descriptor, [fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN][mode] | fcntl.LOCK_NB)
        elif kind == "close":
            os.close(os.dup(descriptor))
        else:
            lock_type = [fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK][mode]
            argument = struct.pack(FLOCK_FORMAT, lock_type, os.SEEK_SET, start, length, 0)
            result = fcntl.fcntl(descriptor, getattr(fcntl, kind), argument)
            if kind.endswith("GETLK"):
                return int(struct.unpack(FLOCK_FORMAT, result)[0] != fcntl.F_UNLCK)
    except OSError as error:
        return error.errno or -1
    return 0


def serve_calls(directory: str, connection: Connection) -> None:
    descriptor = open_file(directory)
    while True:
        connection.send(execute_call(descriptor, connection.recv()))


class LockProcess:
    def __init__(self, directory: str) -> None:
        self.connection, other_end = multiprocessing.Pipe()
        self.process = multiprocessing.Process(target=serve_calls, args=(directory, other_end), daemon=True)
        self.process.start()

    def run_call(self, kind: str, mode: int = 1, start: int = 0, length: int = 0) -> int:
        self.connection.send((kind, mode, start, length))
        result: int = self.connection.recv()
        return result


def compare_random_calls(first: str, second: str, local: str) -> None:
    generator = random.Random(1)
    pairs = [(LockProcess(directory), LockProcess(local)) for directory in (first, first, second)]
    kinds = ["flock"] * 3 + ["F_SETLK", "F_OFD_SETLK"] * 4 + ["F_GETLK", "F_OFD_GETLK", "close"]
    results = set()
    for step in range(1500):
        kind = generator.choice(kinds)
        mode = generator.choice([0, 1] if kind.endswith("GETLK") else [0, 1, 2, 2])
        call = (kind, mode, generator.randrange(8), generator.randrange(4))
        actual, expected = (process.run_call(*call) for process in generator.choice(pairs))
        assert actual == expected, f"step {step}: {call} gave {actual} instead of {expected}"
        results.add((kind, actual))
    assert len(results) == 11, f"expected both results of each kind but close: {results}"


def check_releases(first: str, second: str) -> None:
    descriptor = open_file(second)
    holder = LockProcess(first)
    assert holder.run_call("F_SETLK") == 0
    assert execute_call(descriptor, ("F_SETLK", 0, 5, 1)) != 0
    assert holder.run_call("close") == 0
    assert execute_call(descriptor, ("F_GETLK", 1, 0, 0)) == 0

    for kind in ["flock", "F_OFD_SETLK", "F_SETLK"]:
        holder = LockProcess(first)
        assert holder.run_call(kind) == 0
        assert execute_call(descriptor, (kind, 1, 0, 0)) != 0
        holder.process.kill()
        if kind == "flock":
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        else:
            assert execute_call(descriptor, (kind + "W", 1, 0, 0)) == 0
        assert execute_call(descriptor, (kind, 2, 0, 0)) == 0


def check_waiters(first: str, second: str) -> None:
    holder = LockProcess(first)
    assert holder.run_call("flock") == 0

    def raise_timeout(*_: object) -> None:
        raise TimeoutError

    descriptor = open_file(second)
    signal.signal(signal.SIGALRM, raise_timeout)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.2)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        raise AssertionError("two descriptors have an exclusive lock")
    except TimeoutError:
        pass

    events = []

    def hold_lock(directory: str) -> None:
        own_descriptor = open_file(directory)
        fcntl.flock(own_descriptor, fcntl.LOCK_EX)
        events.append("lock")
        os.utime(own_descriptor)
        events.append("unlock")
        os.close(own_descriptor)

    threads = [threading.Thread(target=hold_lock, args=(directory,)) for directory in [first, second] * 20]
    for thread in threads:
        thread.start()
    assert not events
    assert holder.run_call("flock", 2) == 0
    for thread in threads:
        thread.join()
    assert events == ["lock", "unlock"] * len(threads), events


def write_rows(directory: str, writer: int) -> int:
    """Commits rows until the file `stop` exists. Each row is numbered by the count of the rows before it."""
    database = sqlite3.connect(f"{directory}/database", timeout=600, isolation_level=None)
    database.execute(f"PRAGMA journal_mode = {['DELETE', 'TRUNCATE'][writer // 2]}")
    row_count = 0
    with open("commits", "ab", buffering=0) as commits:
        while row_count == 0 or not os.path.exists("stop"):
            database.execute("BEGIN IMMEDIATE")
            query = "INSERT INTO rows SELECT count(*), ?, ?, randomblob(500) FROM rows"
            database.execute(query, (writer, row_count))
            database.execute("COMMIT")
            commits.write(b".")
            row_count += 1
            # SQLite's waiters poll, so a writer that never pauses would starve them.
            time.sleep(0.03)
    return row_count


def check_sqlite(first: str, second: str) -> None:
    with contextlib.closing(sqlite3.connect(f"{first}/database")) as database:
        database.execute("CREATE TABLE rows (number INTEGER UNIQUE, writer, sequence, payload)")
    writers = list(zip([first, second] * 2, range(4), strict=True))
    with multiprocessing.Pool(len(writers)) as pool:
        row_counts = pool.starmap(write_rows, writers)
    expected = [(writer, sequence) for writer, count in enumerate(row_counts) for sequence in range(count)]
    for directory in (first, second):
        database = sqlite3.connect(f"{directory}/database")
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        assert database.execute("SELECT writer, sequence FROM rows ORDER BY 1, 2").fetchall() == expected


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
