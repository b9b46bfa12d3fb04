# Bug: WRONG-58
# Seconds: 5
# Cores: 0.5
"""`configure` succeeds although only one of three agents can store it. The other two restart, and lack the setting.

Expected: the command fails, or the majority has the setting. With --control every agent can store it.
"""

from reproducer import IS_CONTROL, run_reproducer
from unstored_change_support import run_change_and_restart


def test_setting():
    exit_code, second = run_change_and_restart("cluster configure --rebuild-delay 777", 3)
    assert not (IS_CONTROL and exit_code)
    return exit_code == 0 and "777" not in second.run_command("cluster configure").stdout


run_reproducer(test_setting)
