# Bug: VERDICT-49
# Expected failure: record of 512 bytes: keep-all keeps 0
# Seconds: 5
# Cores: 0.5
"""A `pwritev` that `power-off at=N` interrupts never reaches the sector in which it ends. Expected: a power loss can keep the whole record."""

import os

from harness_support import run_in_workspace
from interrupted_write_support import is_last_sector_missing


def write_vector(descriptor, data, offset):
    os.pwritev(descriptor, [data], offset)


run_in_workspace(lambda workspace: is_last_sector_missing(workspace, write_vector))
