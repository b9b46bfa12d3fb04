"""Overlapping changes of shared files on three mounts, with faults between the object's step and the service's.

After each round, every mount must show one and the same result that the model allows, after an `open` and after a lock of a descriptor
that stays open. That result starts the next round, so nothing may change without a call. A process of the first mount keeps rewriting
the first page of one file.
"""

import fcntl
import glob
import multiprocessing
import os
import random
import signal
import time

from contents_model import (
    APPENDS,
    KINDS,
    PAGE_BYTES,
    QUOTA_BYTES,
    REFUSED_KINDS,
    Change,
    generate_change,
    list_possible_contents,
)
from mount_support import try_call
from reproducer import wait_until

HEADER = b"h" * PAGE_BYTES
# The first has the permanent writer.
NAMES = ["busy", "quiet"]
FAULTS = [None] * 6 + ["stall", "stall", "kill", "shard-power-loss"]
# The calls then wait for the service's step.
STALL_S = 0.2


class Mismatch(Exception):
    """The mounts have broken a promise."""


def check(condition, message):
    if not condition:
        raise Mismatch(message)


def open_descriptors(path):
    return os.open(path, os.O_RDWR), os.open(path, os.O_RDWR | os.O_APPEND)


def rewrite_header(path):
    descriptor = os.open(path, os.O_WRONLY)
    # It ends with its mount.
    while try_call(os.pwrite, descriptor, HEADER[:100], 0) == 100:
        pass


class Caller:
    """Makes the calls on one mount, in a process of its own."""

    def __init__(self, directory):
        self.directory, self.opened = directory, None
        self.kept = {name: open_descriptors(f"{directory}/{name}") for name in NAMES}

    def open_file(self, name):
        self.opened = open_descriptors(f"{self.directory}/{name}")

    def close_file(self):
        errors = [try_call(os.close, descriptor) for descriptor in self.opened]
        return next(filter(None, errors), None)

    def change_opened_file(self, change, must_sync):
        """Returns the first error."""
        error = try_call(change.execute, *self.opened) or (try_call(os.fsync, self.opened[0]) if must_sync else None)
        close_error = self.close_file()
        return error or close_error

    def set_lock(self, name, operation):
        fcntl.flock(self.kept[name][0], operation)

    def change_kept_file(self, name, change):
        descriptor, appender = self.kept[name]
        size = os.fstat(descriptor).st_size if change.kind == "append" else None
        change.execute(descriptor, appender)
        if size is not None and os.lseek(appender, 0, os.SEEK_CUR) != size + len(change.data):
            return "a wrong offset"
        return None

    def change_locked_file(self, name, change):
        self.set_lock(name, fcntl.LOCK_EX)
        error = try_call(self.change_kept_file, name, change)
        self.set_lock(name, fcntl.LOCK_UN)
        return error

    def write_kept_file(self, name, change):
        """Unlike `change_kept_file`, it sends no other request before the write."""
        change.execute(*self.kept[name])

    def sync_file(self, name):
        os.fsync(self.kept[name][0])

    def read_file(self, name, is_locked):
        """Returns the contents and the size. The read is first, because `fstat` can correct the kernel's size."""
        if is_locked:
            self.set_lock(name, fcntl.LOCK_SH)
        descriptor = self.kept[name][0] if is_locked else os.open(f"{self.directory}/{name}", os.O_RDONLY)
        result = os.pread(descriptor, 2 << 20, 0), os.fstat(descriptor).st_size
        self.set_lock(name, fcntl.LOCK_UN) if is_locked else os.close(descriptor)
        return result


def serve_calls(directory, connection):
    caller = Caller(directory)
    while True:
        method, *arguments = connection.recv()
        connection.send(try_call(getattr(caller, method), *arguments))


class Host:
    """A mount and the processes that use it."""

    def __init__(self, cluster, data_directory, has_writer):
        self.cluster, self.data_directory, self.has_writer = cluster, data_directory, has_writer
        self.mount, self.pids, self.connection = cluster.start_mount(f"--data-directory {data_directory}"), [], None

    def start_processes(self):
        directory, (self.connection, child_connection) = f"{self.mount}/s0", multiprocessing.Pipe()
        self.pids = [self.cluster.start_child(lambda: serve_calls(directory, child_connection))]
        child_connection.close()
        if self.has_writer:
            self.pids.append(self.cluster.start_child(lambda: rewrite_header(f"{directory}/{NAMES[0]}")))

    def stop_processes(self):
        while self.pids:
            self.cluster.stop_child(self.pids.pop())

    def start_call(self, *call):
        self.connection.send(call)

    def finish_call(self):
        return self.connection.recv()

    def run_call(self, *call):
        self.start_call(*call)
        result = self.finish_call()
        check(not isinstance(result, str), f"{call} gave {result}")
        return result

    def count_open_objects(self):
        targets = [try_call(os.readlink, path) for path in glob.glob(f"/proc/{self.mount.process.pid}/fd/*")]
        return sum("/objects/" in target for target in targets)


class DifferentialTest:
    def __init__(self, cluster, data_directories, seed, has_atomic_appends):
        """`data_directories` has the path of the data directory for each mount."""
        self.cluster, self.generator, self.has_atomic_appends = cluster, random.Random(seed), has_atomic_appends
        self.hosts = [Host(cluster, path, index == 0) for index, path in enumerate(data_directories)]
        self.contents = dict.fromkeys(NAMES, HEADER)
        self.execute_request = cluster.start_batch()
        cluster.run_command(f"quota set --project /s0 --bytes {QUOTA_BYTES}")
        for name in NAMES:
            with open(f"{self.hosts[0].mount}/s0/{name}", "wb") as file:
                file.write(HEADER)
        for host in self.hosts:
            host.start_processes()

    def get_saved_size(self, name):
        return self.execute_request("stat", path=f"/s0/{name}")["size"]

    def check_contents(self, name, possible_contents, context):
        results = []
        for host in self.generator.sample(self.hosts, len(self.hosts)):
            contents, size = host.run_call("read_file", name, self.generator.random() < 0.5)
            check(size == len(contents), f"after {context}, fstat gave {size}, and read {len(contents)} bytes")
            results.append(contents)
        sizes = f"{[len(it) for it in results]} bytes; possible are {sorted(len(it) for it in possible_contents)}"
        check(len(set(results)) == 1, f"after {context}, the mounts disagree, with {sizes}")
        check(results[0] in possible_contents, f"after {context}, the contents are impossible, with {sizes}")
        self.contents[name] = results[0]

    def generate_change(self, name, kinds):
        return generate_change(self.generator, kinds, len(self.contents[name]), PAGE_BYTES if name == NAMES[0] else 0)

    def replace_host(self, host):
        """The mount of `host` has been killed."""
        host.stop_processes()
        replacement = Host(self.cluster, host.data_directory, host.has_writer)
        replacement.start_processes()
        self.hosts[self.hosts.index(host)] = replacement

    def run_round(self, fault):
        generator, name = self.generator, self.generator.choice(NAMES)
        hosts = generator.sample(self.hosts, generator.randint(1, len(self.hosts)))
        # A lock would wait for the stall before its change, and that of a killed mount would stay for a minute.
        is_locked = fault is None and generator.random() < 0.5
        unsafe_kinds = [] if is_locked or len(hosts) == 1 else ["map", *([] if self.has_atomic_appends else APPENDS)]
        changes = [self.generate_change(name, [kind for kind in KINDS if kind not in unsafe_kinds]) for _ in hosts]
        context = f"{changes} of {name} with the fault {fault}{' under locks' * is_locked}"
        for host in [] if is_locked else hosts:
            host.run_call("open_file", name)
        if fault:
            self.cluster.inject_fault("flush-stall", 0)
        for host, change in zip(hosts, changes):
            must_sync = generator.random() < 0.5
            host.start_call(*(("change_locked_file", name, change) if is_locked else ("change_opened_file", change, must_sync)))
        victim = hosts[0] if fault == "kill" else None
        if fault:
            self.finish_fault(fault, victim)
        confirmed, unconfirmed = [], []
        for host, change in zip(hosts, changes):
            error = host.finish_call()
            check(host is victim or error == ("EDQUOT" if change.kind in REFUSED_KINDS else None), f"in {context}, {change} gave {error}")
            (unconfirmed if error else confirmed).append(change)
        saved_size = self.get_saved_size(name)
        if victim:
            self.replace_host(victim)
        self.check_contents(name, list_possible_contents(self.contents[name], confirmed, unconfirmed), context)
        if victim:
            self.wait_for_repair(name, context)
        else:
            check(saved_size == len(self.contents[name]), f"after {context}, the size {saved_size} was saved for {len(self.contents[name])}")

    def finish_fault(self, fault, victim):
        time.sleep(STALL_S)
        if victim:
            victim.mount.process.kill()
            victim.mount.process.wait()
        if fault == "shard-power-loss":
            self.cluster.inject_fault("power-loss", 0)
        self.cluster.inject_fault("power-on" if fault == "shard-power-loss" else "resume-flush", 0)

    def wait_for_repair(self, name, context):
        size = len(self.contents[name])
        check(wait_until(lambda: self.get_saved_size(name) == size, 60), f"after {context}, the size {size} is never saved")

    def run_rounds(self, round_count, has_faults=True):
        for _ in range(round_count):
            self.run_round(self.generator.choice(FAULTS) if has_faults else None)

    def lose_data_power(self, filesystem):
        """One file gets an append without `fsync` before the power loss of the data directory, and the other a truncation."""
        changes = [self.generate_change(NAMES[0], ["append"]), Change("truncate", len(self.contents[NAMES[1]]) // 2, b"")]
        for name in NAMES:
            self.hosts[1].run_call("sync_file", name)
        for name, change in reversed([*zip(NAMES, changes)]):
            self.hosts[1].run_call("change_locked_file", name, change)
        filesystem.cycle_power([host.mount for host in self.hosts])
        for host in list(self.hosts):
            self.replace_host(host)
        old, new = self.contents[NAMES[0]], changes[0].apply(self.contents[NAMES[0]])
        # ext4 can save the length of an append that stays within its block before the bytes.
        self.check_contents(NAMES[0], {old, new, old.ljust(len(new), b"\0")}, "a power loss of the data directory")
        self.check_contents(NAMES[1], {changes[1].apply(self.contents[NAMES[1]])}, "a truncation and a power loss")
        self.wait_for_repair(NAMES[0], "a power loss of the data directory")

    def evict_lock_holder(self):
        """The write of a paused and evicted holder must not follow the next holder's."""
        name, (_, holder, successor) = NAMES[1], self.hosts
        holder.run_call("set_lock", name, fcntl.LOCK_EX)
        holder.mount.process.send_signal(signal.SIGSTOP)
        # Until every thread has stopped, one could serve the write before the eviction.
        os.waitid(os.P_PID, holder.mount.process.pid, os.WSTOPPED)
        holder.start_call("write_kept_file", name, Change("write", 0, b"evicted"))
        self.cluster.run_command(f"cluster evict --client {holder.mount.get_client_id()}")
        change = Change("write", 0, b"successor")
        successor.run_call("change_locked_file", name, change)
        holder.mount.process.send_signal(signal.SIGCONT)
        check((error := holder.finish_call()) == "EIO", f"the write of the evicted holder gave {error}")
        holder.stop_processes()
        # Its mount replaces the session after the first call that fails.
        assert wait_until(lambda: try_call(os.mkdir, f"{holder.mount}/s0/probe") in (None, "EEXIST"), 60)
        holder.start_processes()
        self.check_contents(name, {change.apply(self.contents[name])}, "an eviction")

    def check_leaks(self, data_directory):
        for name in NAMES:
            self.check_contents(name, {self.contents[name]}, "the last round")
        for host in self.hosts:
            host.stop_processes()
        check(wait_until(lambda: not any(host.count_open_objects() for host in self.hosts), 30), "an object stays open")
        # A lease of a killed mount would keep one of the shared files for a minute after its removal.
        directory = f"{self.hosts[0].mount}/s0"
        with open(f"{directory}/removed", "wb") as file:
            file.write(HEADER)
        os.unlink(file.name)
        expected = sorted(str(os.stat(f"{directory}/{name}").st_ino) for name in NAMES)

        def list_objects():
            return sorted(name for _, _, names in os.walk(f"{data_directory}/objects") for name in names)

        check(wait_until(lambda: list_objects() == expected, 60), f"expected the objects {expected}, got {list_objects()}")


def find_mismatch(run_test):
    """Returns whether `run_test` has found a broken promise."""
    try:
        run_test()
    except Mismatch as mismatch:
        print(mismatch)
        return True
    return False
