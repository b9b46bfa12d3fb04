"""Shifts the clock of a process."""

import subprocess


def build_clock_environment(directory, offset_s):
    """Returns the environment of a process whose CLOCK_REALTIME is shifted by `offset_s`."""
    library = directory / f"clock{offset_s}.so"
    source = (
        "#define _GNU_SOURCE\n#include <sys/syscall.h>\n#include <time.h>\n#include <unistd.h>\n"
        "int clock_gettime(clockid_t clock, struct timespec *time) {\n"
        "  int result = syscall(SYS_clock_gettime, clock, time);\n"
        f"  if (clock == CLOCK_REALTIME) time->tv_sec += {offset_s};\n  return result;\n}}\n"
    )
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=source, text=True, check=True)
    return {"LD_PRELOAD": str(library)}
