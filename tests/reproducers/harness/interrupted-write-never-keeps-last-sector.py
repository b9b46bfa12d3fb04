# Bug: VERDICT-49
# Seconds: 5
# Cores: 0.5
"""A `pwrite` that `power-off at=N` interrupted never reached the sector in which it ended. Expected: a power loss can keep the whole record."""

import os

from harness_support import run_in_workspace
from interrupted_write_support import is_last_sector_missing

run_in_workspace(lambda workspace: is_last_sector_missing(workspace, os.pwrite))
