"""The Flushline client. docs/manual/bindings.md introduces it, and docs/spec/semantics.md specifies each operation.

A failure raises `OSError`. After `ETIMEDOUT` or `ESHUTDOWN`, the outcome of a mutation is unknown.
For a change of the namespace, `Client.fsync` tells it.
Threads may share a client, and their calls run in parallel. A child process must connect again.
"""

import contextlib
import ctypes
import errno
import functools
import operator
import os
import time
from collections.abc import Iterator, Mapping
from ctypes import c_uint32, c_uint64, c_void_p
from typing import Any, NamedTuple, Self

from . import _library
from ._library import call_function, check_range

__all__ = ["ROOT", "Attributes", "Change", "ChangelogReader", "Client", "Entry", "Inode", "Path"]

ROOT = 1
Path = str | bytes | os.PathLike[str]
#: An inode id, or a path whose final symlink is followed.
Inode = int | Path

_INITIAL_CHANGE_BYTES = 1024


class Attributes(NamedTuple):
    id: int
    size: int
    atime_ns: int
    mtime_ns: int
    ctime_ns: int
    mode: int  #: As `st_mode`, with the kind.
    uid: int
    gid: int
    link_count: int
    device: int
    block_count: int  #: In units of 4 KiB.
    has_acl: bool


class Entry(NamedTuple):
    name: str
    id: int
    kind: int  #: `stat.S_IFREG`, `stat.S_IFDIR` and so on.


class Change(NamedTuple):
    """A record of the changelog, with the fields of docs/spec/changelog.md."""

    operation: str
    id: int
    parent: int | None
    name: str | None
    new_parent: int | None
    new_name: str | None
    replaced: int | None
    inode: Attributes | None
    xattrs: dict[str, bytes] | None


def _encode_text(text: Path) -> bytes:
    encoded = os.fsencode(text)
    if b"\0" in encoded:
        raise ValueError(f"{text!r} contains a NUL")
    return encoded


def _decode_text(text: bytes | None) -> str | None:
    return None if text is None else os.fsdecode(text)


def _convert_attributes(attributes: _library.Attributes) -> Attributes:
    return Attributes._make(getattr(attributes, name) for name in Attributes._fields)


def _build_xattr(name: str, value: bytes) -> _library.Xattr:
    data = memoryview(value).tobytes()
    buffer = (ctypes.c_char * len(data)).from_buffer_copy(data)
    return _library.Xattr(_encode_text(name), buffer, len(data))


def _convert_change(change: _library.Change) -> Change:
    xattrs = {
        os.fsdecode(xattr.name): xattr.value[: xattr.value_size]
        for xattr in change.xattrs[: change.xattr_count]
    }
    return Change(
        operation=change.operation.decode(),
        id=change.id,
        parent=change.parent or None,
        name=_decode_text(change.name),
        new_parent=change.new_parent or None,
        new_name=_decode_text(change.new_name),
        replaced=change.replaced or None,
        inode=_convert_attributes(change.inode) if change.inode.id else None,
        xattrs=xattrs if change.xattrs else None,
    )


class _Handle:
    """Owns the object that a C function stores in `pointer`, and frees it once no call can use it.

    A signal handler can run or raise between any two statements, and a fork can copy a held lock. So
    this module has no lock and no counter, and each change of state is one C call.
    """

    def __init__(self, free_function: str) -> None:
        self._free_function = free_function
        self._as_parameter_ = self.pointer = c_void_p()

    def call(self, name: str, *arguments: object, subject: object = None) -> int:
        return call_function(name, self, *arguments, subject=subject)

    def __del__(self) -> None:
        if getattr(self, "pointer", None):
            with contextlib.suppress(OSError):
                call_function(self._free_function, self.pointer)


class _Fsync:
    """An fsync names a loss only once, so its result must outlive the exception of a signal handler."""

    def __init__(self) -> None:
        #: The result and the error message, once the C function has returned.
        self.outcome: list[Any] = []
        self.is_reported = False

    def run_function(self, name: str, handle: _Handle) -> None:
        # Only built-in callables run between the return of the C function and the store of its result.
        function = functools.partial(_library.get_function(name), handle)
        self.outcome.extend(
            map(operator.call, [function, _library.get_function("get_error_message")])
        )

    def has_unreported_loss(self) -> bool:
        return len(self.outcome) == 2 and self.outcome[0] == -errno.EIO and not self.is_reported


class _PeekedChange:
    """ctypes passes it as its `number`."""

    def __init__(self, change: Change, number: int) -> None:
        self.change, self._as_parameter_ = change, number


class ChangelogReader:
    """Iterating yields the changes that are saved by then. Iterate again for later ones."""

    def __init__(self, handle: _Handle) -> None:
        self._handle: _Handle | None = handle

    def __iter__(self) -> Iterator[Change]:
        # Only built-in callables follow the move of the cursor, so no signal handler runs before the yield.
        take_change = functools.partial(_library.get_function("take_change"), self._get_handle())
        taken = filter(take_change, iter(self._peek_change, None))
        return map(operator.attrgetter("change"), taken)

    def _get_handle(self) -> _Handle:
        if (handle := self._handle) is None:
            raise ValueError("the changelog reader is closed")
        return handle

    def _peek_change(self) -> _PeekedChange | None:
        change, number, capacity = _library.Change(), c_uint64(), _INITIAL_CHANGE_BYTES
        while True:
            buffer = ctypes.create_string_buffer(capacity)
            try:
                if not self._get_handle().call("peek_change", change, buffer, capacity, number):
                    return None
                return _PeekedChange(_convert_change(change), number.value)
            except OSError as error:
                if error.errno != errno.ERANGE:
                    raise
            capacity *= 8

    def acknowledge(self) -> None:
        """Makes later readers start after the last change that this one has yielded."""
        self._get_handle().call("acknowledge_changes")


class Client:
    """A session with the credentials of this process. Close it, or use it in a `with` statement.

    `cluster_directory` defaults to `$FLUSHLINE_CLUSTER`. `umask` applies to new inodes unless their
    directory has a default ACL. With `is_async`, mutations may return before they are saved.
    """

    def __init__(
        self,
        cluster_directory: Path | None = None,
        *,
        timeout_s: float = 30,
        umask: int = 0o022,
        is_async: bool = False,
        uses_leases: bool = True,
    ) -> None:
        if timeout_s < 0.001:
            raise ValueError(f"timeout_s {timeout_s}: expected at least 0.001")
        timeout_ms = check_range(round(timeout_s * 1000), c_uint32)
        options = _library.Options(
            timeout_ms, check_range(umask, c_uint32), is_async, not uses_leases
        )
        directory = None if cluster_directory is None else _encode_text(cluster_directory)
        self._handle = _Handle("disconnect")
        self._fsyncs: set[_Fsync] = set()
        call_function("connect", directory, options, self._handle.pointer)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends the session after an `fsync`. Each call waits for that, and raises its error."""
        self._run_fsync("shutdown")

    def fsync(self) -> None:
        """Returns once all earlier mutations are saved, or raises `EIO` and names the others."""
        self._run_fsync("fsync")

    def _run_fsync(self, name: str) -> None:
        """Raises the error of the C function `name`, or else a loss that an interrupted call has named."""
        fsync = _Fsync()
        self._fsyncs.add(fsync)
        fsync.run_function(name, self._handle)
        earlier = self._fsyncs.copy()
        self._fsyncs -= {
            it for it in earlier if len(it.outcome) == 2 and not it.has_unreported_loss()
        }
        if fsync.outcome[0] == 0:
            fsync = next((it for it in earlier if it.has_unreported_loss()), fsync)
        if fsync.outcome[0] < 0:
            error = _library.build_error(name, *fsync.outcome)
            # No signal handler runs between these two statements. Each `close` repeats its error.
            fsync.is_reported = name == "fsync"
            raise error

    def _call_on_path(self, name: str, path: Path, *arguments: object) -> int:
        return self._handle.call(name, _encode_text(path), *arguments, subject=path)

    def _call_on_inode(self, name: str, inode: Inode, *arguments: object) -> int:
        if isinstance(inode, int):
            return self._handle.call(name, inode, *arguments, subject=inode)
        return self._call_on_path(f"{name}_path", inode, *arguments)

    def _read_bytes(self, name: str, inode: Inode, *arguments: object) -> bytes:
        buffer = ctypes.create_string_buffer(_library.MAX_RESULT_SIZE)
        size = self._call_on_inode(name, inode, *arguments, buffer, len(buffer))
        return ctypes.string_at(buffer, size)

    def stat(self, inode: Inode, *, follow_symlinks: bool = True) -> Attributes:
        result = _library.Attributes()
        if isinstance(inode, int):
            self._call_on_inode("getattr", inode, result)
        else:
            self._call_on_path("stat", inode, follow_symlinks, result)
        return _convert_attributes(result)

    def lookup(self, directory: Inode, name: str) -> Attributes:
        result = _library.Attributes()
        self._call_on_inode("lookup", directory, _encode_text(name), result)
        return _convert_attributes(result)

    def scandir(self, directory: Inode) -> Iterator[Entry]:
        """Yields the entries in byte order. A name that exists throughout appears exactly once."""
        listing, entry = _Handle("close_listing"), _library.Entry()
        self._call_on_inode("open_listing", directory, listing.pointer)
        while listing.call("read_entry", entry, subject=directory):
            yield Entry(os.fsdecode(entry.name), entry.id, entry.kind)

    def create(
        self, path: Path, mode: int = 0o666, xattrs: Mapping[str, bytes] | None = None
    ) -> Attributes:
        """Creates a regular file that has `xattrs` from the start, such as its `system.layout`."""
        items = [_build_xattr(name, value) for name, value in (xattrs or {}).items()]
        array, result = (_library.Xattr * len(items))(*items), _library.Attributes()
        self._call_on_path("create", path, mode, array, len(items), result)
        return _convert_attributes(result)

    def mkdir(self, path: Path, mode: int = 0o777, *, stripe_count: int = 0) -> Attributes:
        result = _library.Attributes()
        self._call_on_path("mkdir", path, mode, stripe_count, result)
        return _convert_attributes(result)

    def symlink(self, target: Path, path: Path) -> None:
        self._handle.call("symlink", _encode_text(target), _encode_text(path), subject=path)

    def link(self, existing_path: Path, path: Path) -> None:
        self._call_on_path("link", existing_path, _encode_text(path))

    def rename(self, path: Path, new_path: Path, *, no_replace: bool = False) -> None:
        self._call_on_path("rename", path, _encode_text(new_path), no_replace)

    def unlink(self, path: Path) -> None:
        self._call_on_path("unlink", path)

    def rmdir(self, path: Path) -> None:
        self._call_on_path("rmdir", path)

    def unlink_entry(self, directory: int, name: str, expected_id: int) -> None:
        """Raises `FileNotFoundError` unless `name` refers to `expected_id`."""
        self._handle.call("unlink_entry", directory, _encode_text(name), expected_id, subject=name)

    def readlink(self, symlink: Inode) -> str:
        return os.fsdecode(self._read_bytes("readlink", symlink))

    def setattr(self, inode: Inode, **changes: int) -> None:
        """Sets any of `mode`, `uid`, `gid`, `size`, `atime_ns` and `mtime_ns`."""
        values, fields = _library.Attributes(), 0
        types: dict[str, Any] = {field[0]: field[1] for field in values._fields_}
        for name, value in changes.items():
            if name not in _library.SETATTR_FIELDS:
                raise TypeError(f"{name}: expected one of {', '.join(_library.SETATTR_FIELDS)}")
            setattr(values, name, check_range(value, types[name]))
            fields |= 1 << _library.SETATTR_FIELDS.index(name)
        self._call_on_inode("setattr", inode, fields, values)

    def getxattr(self, inode: Inode, name: str) -> bytes:
        return self._read_bytes("getxattr", inode, _encode_text(name))

    def listxattr(self, inode: Inode) -> list[str]:
        return os.fsdecode(self._read_bytes("listxattr", inode)).split("\0")[:-1]

    def setxattr(self, inode: Inode, name: str, value: bytes) -> None:
        self._call_on_inode("setxattr", inode, _build_xattr(name, value))

    def removexattr(self, inode: Inode, name: str) -> None:
        self._call_on_inode("removexattr", inode, _encode_text(name))

    @contextlib.contextmanager
    def open(self, inode: Inode, access: int = os.R_OK) -> Iterator[int]:
        """Keeps `inode` from being freed during a `with` statement, and yields its id."""
        file, inode_id = _Handle("close"), c_uint64()
        self._call_on_inode("open", inode, access, file.pointer)
        try:
            file.call("get_file_id", inode_id)
            yield inode_id.value
        finally:
            file.call("release")

    def report_size(
        self,
        inode: Inode,
        size: int,
        block_count: int,
        truncation_count: int = 0,
        mtime_ns: int | None = None,
    ) -> tuple[bool, int]:
        """Returns whether the report applied, and the truncation count for the next (docs/spec/data.md)."""
        count = c_uint64(check_range(truncation_count, c_uint64))
        mtime_ns = time.time_ns() if mtime_ns is None else mtime_ns
        is_applied = self._call_on_inode("report_size", inode, size, block_count, mtime_ns, count)
        return bool(is_applied), count.value

    def register_consumer(self, consumer: str) -> None:
        self._call_on_path("register_consumer", consumer)

    def unregister_consumer(self, consumer: str) -> None:
        self._call_on_path("unregister_consumer", consumer)

    @contextlib.contextmanager
    def open_changelog(self, consumer: str) -> Iterator[ChangelogReader]:
        """Yields a reader that starts after the last acknowledged change of `consumer`."""
        handle = _Handle("close_changelog")
        self._call_on_path("open_changelog", consumer, handle.pointer)
        reader = ChangelogReader(handle)
        try:
            yield reader
        finally:
            reader._handle = None
