# Bug: LOSS-82
# Seconds: 5
# Cores: 1
"""A Python consumer of the changelog loses a record if a signal's exception interrupts its reader.

The consumer collects changes until a signal handler raises an exception, as that of `SIGINT` does. It then
acknowledges what it has got, and a new reader continues. `list.extend` keeps every change that the reader has yielded.
Expected (changelog.md, Promises; `ChangelogReader.acknowledge`): later readers start after the last yielded change, so
each create is yielded at least once. With --control the handler sets a flag that ends the iteration.
"""

import contextlib
import itertools
import signal

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, SIGNAL_COUNT = 20000, 20
signal_numbers = []


def handle_signal(number, _):
    signal_numbers.append(number)
    if not IS_CONTROL:
        raise KeyboardInterrupt


def take_changes(reader):
    for change in reader:
        yield change
        if signal_numbers:
            return


def detect_bug():
    with Cluster() as cluster:
        client = flushline.Client(cluster.cluster_directory, is_async=True)
        client.register_consumer("index")
        for number in range(FILE_COUNT):
            client.create(f"/s0/{number}")
        client.fsync()
        signal.signal(signal.SIGALRM, handle_signal)
        changes = []
        for _ in range(SIGNAL_COUNT):
            signal_numbers.clear()
            with client.open_changelog("index") as reader:
                changes.extend(itertools.islice(reader, 1))
                with contextlib.suppress(KeyboardInterrupt):
                    signal.setitimer(signal.ITIMER_REAL, 0.002)
                    changes.extend(take_changes(reader) if IS_CONTROL else reader)
                    signal.setitimer(signal.ITIMER_REAL, 0)
                reader.acknowledge()
        with client.open_changelog("index") as reader:
            changes.extend(reader)
        assert all(change.operation != "gap" for change in changes)
        missing_names = {str(number) for number in range(FILE_COUNT)} - {change.name for change in changes}
        print(f"{len(missing_names)} of {FILE_COUNT} changes were never yielded, after {SIGNAL_COUNT} signals")
        return bool(missing_names)


run_reproducer(detect_bug)
