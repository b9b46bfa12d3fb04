# Bug: WRONG-59
# Seconds: 5
# Cores: 0.5
"""A command never connects to an added machine if its directory was last used while that addition was under way.

The record of a new machine says `removed` until a majority has stored it, and two directories have cached that record.
Expected: a repeated `add-machine` succeeds, and `cluster down` stops the machine. With --control their record is current.
"""

import glob
import pathlib
import re
import shutil

from machines_support import run_test
from reproducer import IS_CONTROL

NEW_MACHINE = 3


def copy_directory(name):
    shutil.copytree("cluster", name)
    for file_name in [] if IS_CONTROL else ["placement.toml", "deployment.toml"]:
        path = pathlib.Path(name, file_name)
        text, count = re.subn('version = 1\nstatus = "active"', 'version = 0\nstatus = "removed"', path.read_text())
        assert count == 1, f"{path} has {count} records of added machines"
        path.write_text(text)
    return name


def test_commands(testbed):
    testbed.start_cluster(NEW_MACHINE, "--shards 1")
    testbed.start_agent(NEW_MACHINE)
    command = f"cluster add-machine {testbed.get_address(NEW_MACHINE)}"
    testbed.run_command(command)
    exit_code = testbed.run_command(command, False, cluster=copy_directory("second")).returncode
    testbed.run_command("cluster down", cluster=copy_directory("third"))
    resume_paths = glob.glob("agent*/resume.toml")
    print("resume files after `cluster down`:", resume_paths)
    return exit_code or resume_paths


run_test(test_commands)
