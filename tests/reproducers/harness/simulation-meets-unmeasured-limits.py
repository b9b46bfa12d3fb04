# Bug: VERDICT-13
# Seconds: 5
# Cores: 1
"""`sim` meets `max_server_rss_bytes` and `max_server_threads`, although it does not measure them.

A requirement without a measurement must be missed, so the verdict must be `inconclusive`. With --control, the
campaign requires `max_leaked_descriptors` instead, which the simulator does not measure either.
"""

from harness_support import read_report, run_flushline, run_in_workspace
from reproducer import IS_CONTROL


def shows_bug(workspace):
    exit_codes = []
    for key in ["max_leaked_descriptors"] if IS_CONTROL else ["max_server_rss_bytes", "max_server_threads"]:
        result = run_flushline("sim", "--seed", 1, "--set", f"require.{key}=1", "--output", key)
        assert result.returncode in (0, 2, 3), result.stdout
        if result.returncode != 2:
            print(
                read_report(key)["verdict"], [item for item in read_report(key)["requirements"] if item["key"] == key]
            )
        exit_codes.append(result.returncode)
    return 0 in exit_codes


run_in_workspace(shows_bug)
