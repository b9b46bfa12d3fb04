"""Tests the package, and with it every function of the C library. tests/bindings.rs runs it."""

import contextlib
import errno
import itertools
import os
import stat
import sys
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import flushline


@contextlib.contextmanager
def interrupt_at(opcode_count: int) -> Iterator[None]:
    """Raises `KeyboardInterrupt`, as a signal would, after that many opcodes of the package."""
    counter = itertools.count()

    def trace_frame(frame: Any, event: str, _: object) -> Any:
        if frame.f_globals["__name__"].partition(".")[0] != "flushline":
            return None
        frame.f_trace_opcodes = True
        if event == "opcode" and next(counter) == opcode_count:
            raise KeyboardInterrupt
        return trace_frame

    # Python 3.12 reports opcodes only if a frame has asked for them before this call.
    sys._getframe().f_trace_opcodes = True
    sys.settrace(trace_frame)
    try:
        yield
    finally:
        sys.settrace(None)


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(flushline.Client())
        self.root = f"/{self.id()}"
        self.directory = self.client.mkdir(self.root, stripe_count=2)

    def test_names_and_attributes(self) -> None:
        client, root, name = self.client, self.root, os.fsdecode(b"\xff")
        file = client.create(f"{root}/a", xattrs={"user.a": b"\0\1", "user.empty": b""})
        self.assertEqual(file.mode, stat.S_IFREG | 0o644)
        client.rename(f"{root}/a", f"{root}/{name}")
        client.link(f"{root}/{name}", f"{root}/hard")
        client.symlink("hard", f"{root}/soft")
        self.assertEqual(client.readlink(f"{root}/soft"), "hard")
        self.assertEqual([entry.name for entry in client.scandir(root)], ["hard", "soft", name])
        changes = {"mode": 0o600, "uid": 1, "gid": 2, "size": 3, "atime_ns": -4, "mtime_ns": 5}
        client.setattr(f"{root}/soft", **changes)
        found = client.lookup(self.directory.id, name)
        expected = (file.id, 3, -4, 5, found.ctime_ns, stat.S_IFREG | 0o600, 1, 2, 2, 0, 0, False)
        self.assertEqual((found, client.stat(file.id)), (expected, expected))

        client.setxattr(file.id, "user.b", b"x" * 16000)
        client.removexattr(file.id, "user.empty")
        self.assertEqual(client.listxattr(file.id), ["user.a", "user.b"])
        self.assertEqual(client.getxattr(file.id, "user.a"), b"\0\1")
        for entry in client.scandir(root):
            client.unlink(f"{root}/{entry.name}")
        client.rmdir(root)
        self.assertRaises(FileNotFoundError, client.stat, root)

    def test_threads_fill_several_pages(self) -> None:
        names = [f"{index:04}" for index in range(2500)]
        with flushline.Client(is_async=True) as writer, ThreadPoolExecutor(32) as executor:
            list(executor.map(lambda name: writer.create(f"{self.root}/{name}"), names))
            writer.fsync()
        self.assertEqual([entry.name for entry in self.client.scandir(self.root)], names)

    def test_data_server_learns_of_a_freed_layout(self) -> None:
        client, path = self.client, f"{self.root}/file"
        client.register_consumer("server")
        file = client.create(path, xattrs={"system.layout": b"here"})
        with client.open(path, os.W_OK):
            self.assertEqual(client.report_size(file.id, 9000, 3), (True, 0))
            client.setattr(file.id, size=10)
            self.assertEqual(client.report_size(file.id, 9000, 3), (False, 1))
            client.unlink(path)
            self.assertEqual(client.report_size(file.id, 5000, 2, 1), (True, 1))
        with client.open_changelog("server") as reader:
            changes: list[flushline.Change] = []
            # The service frees a file that was open under a lease shortly after its close.
            while not changes or changes[-1].operation != "free":
                changes += [change for change in reader if change.id == file.id]
            reader.acknowledge()
        first, last = changes[0], changes[-1]
        self.assertEqual(first[:4], ("create", file.id, self.directory.id, "file"))
        assert last.inode is not None
        self.assertEqual((last.inode.size, last.inode.block_count), (5000, 2))
        self.assertEqual(last.xattrs, {"system.layout": b"here"})
        with client.open_changelog("server") as reader:
            self.assertEqual([change for change in reader if change.id == file.id], [])
        client.unregister_consumer("server")

    def test_calls_by_path(self) -> None:
        client, path = self.client, f"{self.root}/file"
        file = client.create(path, xattrs={"user.old": b"", "system.layout": b""})
        client.setxattr(path, "user.new", b"1")
        client.removexattr(path, "user.old")
        self.assertEqual(client.listxattr(path), ["system.layout", "user.new"])
        self.assertEqual(client.getxattr(path, "user.new"), b"1")
        self.assertEqual(client.report_size(path, 9, 1), (True, 0))
        self.assertEqual(client.lookup(self.root, "file").size, 9)
        with client.open(path) as inode:
            self.assertEqual(inode, file.id)
        directory = self.directory.id
        self.assertRaises(FileNotFoundError, client.unlink_entry, directory, "file", file.id + 1)
        client.unlink_entry(directory, "file", file.id)
        self.assertEqual(list(client.scandir(self.directory.id)), [])

    def test_interrupted_reader_acknowledges_exactly_its_changes(self) -> None:
        """LOSS-82."""
        client, names = self.client, [str(index) for index in range(1200)]
        client.register_consumer("interrupted")
        with flushline.Client(is_async=True) as writer:
            for name in names:
                writer.create(f"{self.root}/{name}", xattrs={"user.a": b"x" * int(name)})
        changes: list[flushline.Change] = []
        with client.open_changelog("interrupted") as reader:
            for opcode_count in range(600):
                with contextlib.suppress(KeyboardInterrupt), interrupt_at(opcode_count):
                    changes.extend(reader)
            self.assertTrue(0 < len(changes) < len(names))
            reader.acknowledge()
        self.assertRaises(ValueError, reader.acknowledge)
        with client.open_changelog("interrupted") as reader, ThreadPoolExecutor(4) as executor:
            changes.extend(itertools.chain(*executor.map(list, [reader] * 4)))
        created = [(it.name, it.xattrs) for it in changes if it.operation == "create"]
        self.assertCountEqual(created, [(name, {"user.a": b"x" * int(name)}) for name in names])
        client.unregister_consumer("interrupted")

    def test_interrupted_close_can_be_repeated(self) -> None:
        """HANG-111 and LOSS-97. A close that has had its effect refuses further calls."""
        for opcode_count in range(0, 300, 3):
            client = flushline.Client(is_async=True)
            with contextlib.suppress(KeyboardInterrupt), interrupt_at(opcode_count):
                client.stat(flushline.ROOT)
                client.close()
            client.close()
            self.assertRaises(ValueError, client.fsync)

    def test_invalid_input_is_refused(self) -> None:
        client, root = self.client, self.root
        self.assertRaisesRegex(FileExistsError, root, client.mkdir, root)
        self.assertRaises(ValueError, client.create, f"{root}/a\0b")
        self.assertRaises(OverflowError, client.stat, (1 << 64) + flushline.ROOT)
        self.assertRaises(OverflowError, client.setattr, root, uid=-1)
        self.assertRaises(TypeError, client.setattr, root, owner=1)
        self.assertRaisesRegex(OSError, "topology.toml", flushline.Client, "/nonexistent")
        self.assertEqual(list(client.scandir(root)), [])
        client.close()
        self.assertRaises(ValueError, client.stat, root)

    def test_child_process_must_connect_again(self) -> None:
        if (process_id := os.fork()) == 0:
            try:
                self.client.stat(self.root)
            except OSError as error:
                with flushline.Client() as client:
                    client.create(f"{self.root}/{errno.errorcode[error.errno or 0]}")
            finally:
                os._exit(0)
        os.waitpid(process_id, 0)
        self.assertEqual([entry.name for entry in self.client.scandir(self.root)], ["ECHILD"])


if __name__ == "__main__":
    unittest.main()
