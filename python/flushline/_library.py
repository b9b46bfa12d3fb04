"""The declarations of flushline.h."""

import ctypes
import errno
import functools
import os
from ctypes import (
    POINTER,
    Structure,
    c_bool,
    c_char_p,
    c_int,
    c_int64,
    c_size_t,
    c_uint8,
    c_uint16,
    c_uint32,
    c_uint64,
    c_void_p,
)
from typing import Any

MAX_RESULT_SIZE = 32768
SETATTR_FIELDS = ("mode", "uid", "gid", "size", "atime_ns", "mtime_ns")


class Attributes(Structure):
    _fields_ = (
        ("id", c_uint64),
        ("size", c_uint64),
        ("atime_ns", c_int64),
        ("mtime_ns", c_int64),
        ("ctime_ns", c_int64),
        ("mode", c_uint32),
        ("uid", c_uint32),
        ("gid", c_uint32),
        ("link_count", c_uint32),
        ("device", c_uint32),
        ("block_count", c_uint32),
        ("has_acl", c_bool),
    )


class Options(Structure):
    _fields_ = (
        ("timeout_ms", c_uint32),
        ("umask", c_uint32),
        ("is_async", c_bool),
        ("disables_leases", c_bool),
    )


class Xattr(Structure):
    _fields_ = (("name", c_char_p), ("value", POINTER(ctypes.c_char)), ("value_size", c_size_t))


class Entry(Structure):
    _fields_ = (("name", c_char_p), ("id", c_uint64), ("kind", c_uint32))


class Change(Structure):
    _fields_ = (
        ("operation", c_char_p),
        ("id", c_uint64),
        ("parent", c_uint64),
        ("name", c_char_p),
        ("new_parent", c_uint64),
        ("new_name", c_char_p),
        ("replaced", c_uint64),
        ("inode", Attributes),
        ("xattrs", POINTER(Xattr)),
        ("xattr_count", c_size_t),
    )


# The parameters after the first, which is always a pointer.
_PARAMETERS: dict[str, list[Any]] = {
    "connect": [POINTER(Options), POINTER(c_void_p)],
    "fsync": [],
    "shutdown": [],
    "disconnect": [],
    "stat": [c_char_p, c_bool, POINTER(Attributes)],
    "lookup": [c_uint64, c_char_p, POINTER(Attributes)],
    "create": [c_char_p, c_uint32, POINTER(Xattr), c_size_t, POINTER(Attributes)],
    "mkdir": [c_char_p, c_uint32, c_uint16, POINTER(Attributes)],
    "symlink": [c_char_p, c_char_p],
    "link": [c_char_p, c_char_p],
    "rename": [c_char_p, c_char_p, c_bool],
    "unlink": [c_char_p],
    "rmdir": [c_char_p],
    "unlink_entry": [c_uint64, c_char_p, c_uint64],
    "getattr": [c_uint64, POINTER(Attributes)],
    "setattr": [c_uint64, c_uint32, POINTER(Attributes)],
    "readlink": [c_uint64, c_void_p, c_size_t],
    "getxattr": [c_uint64, c_char_p, c_void_p, c_size_t],
    "listxattr": [c_uint64, c_void_p, c_size_t],
    "setxattr": [c_uint64, POINTER(Xattr)],
    "removexattr": [c_uint64, c_char_p],
    "open_listing": [c_uint64, POINTER(c_void_p)],
    "read_entry": [POINTER(Entry)],
    "close_listing": [],
    "open": [c_uint64, c_uint8, POINTER(c_void_p)],
    "get_file_id": [POINTER(c_uint64)],
    "release": [],
    "close": [],
    "report_size": [c_uint64, c_uint64, c_uint32, c_int64, POINTER(c_uint64)],
    "register_consumer": [c_char_p],
    "unregister_consumer": [c_char_p],
    "open_changelog": [c_char_p, POINTER(c_void_p)],
    "peek_change": [POINTER(Change), c_void_p, c_size_t, POINTER(c_uint64)],
    "take_change": [c_uint64],
    "acknowledge_changes": [],
    "close_changelog": [],
}
_INODE_FUNCTIONS = (
    "lookup",
    "setattr",
    "readlink",
    "getxattr",
    "listxattr",
    "setxattr",
    "removexattr",
    "open_listing",
    "open",
    "report_size",
)
_PARAMETERS |= {f"{name}_path": [c_char_p, *_PARAMETERS[name][1:]] for name in _INODE_FUNCTIONS}


@functools.cache
def _load_library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL(os.environ.get("FLUSHLINE_LIBRARY", "libflushline_c.so"))
    except OSError as error:
        raise ImportError(f"{error}; set FLUSHLINE_LIBRARY to the path of the library") from None
    library.flushline_get_error_message.restype = c_char_p
    for name, parameters in _PARAMETERS.items():
        function = getattr(library, f"flushline_{name}")
        function.argtypes = [c_void_p, *parameters]
        function.restype = None if name.startswith("close_") else c_int
    library.flushline_take_change.restype = c_bool
    return library


def get_function(name: str) -> Any:
    return getattr(_load_library(), f"flushline_{name}")


def check_range(value: int, integer_type: Any) -> int:
    """ctypes would truncate a `value` that does not fit."""
    if integer_type(value).value != value:
        raise OverflowError(f"{value} does not fit in {integer_type.__name__}")
    return value


def call_function(name: str, *arguments: object, subject: object = None) -> int:
    """Raises `OSError`, with `subject` as its filename, for a negative result."""
    for argument, parameter in zip(arguments[1:], _PARAMETERS[name], strict=True):
        if isinstance(argument, int):
            check_range(argument, parameter)
    result: int = get_function(name)(*arguments) or 0
    if result < 0:
        raise build_error(name, result, get_function("get_error_message")(), subject)
    return result


def build_error(name: str, result: int, message: bytes, subject: object = None) -> Exception:
    # Only the close of a file can get that errno from the service.
    if result == -errno.EBADF and name not in ("release", "close"):
        return ValueError(f"{name} on a closed object")
    return OSError(-result, message.decode(errors="backslashreplace"), subject)
