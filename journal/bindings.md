# The C library and the Python package

## The problem

MPI programs had only the mount, and Python scripts only a pipe to `fs batch`, which cannot name an inode by its id.

## Options

| Option | Result |
|---|---|
| A Python extension module in Rust | It needs a build for each platform and a second binding of every call. Rejected on paper. |
| `ctypes` over the C library (chosen) | The package is plain Python, and its tests also exercise every C function. `ctypes` releases the interpreter's lock, so threads overlap their calls. |
| A generated header | The header is the reference, and is mostly comments. Only the C example checks it against the library, so a structure that the example does not use can drift. |

Three traps needed code. `ctypes` truncates an integer silently, so that 2^64 + 1 would name the root; the package checks each range. A child of `fork` lacks the I/O
thread and would wait for ever, so each object records its process. And a close in one thread must not free a client that another is using.

Neither has been timed.
