# Bug: OTHER-64
# Race: the outage must end during the import's second request
# Seconds: 12
# Cores: 0.5
"""If the read of the earlier marker times out, a repeated piped copy into its source is refused as an import of another source.

Its listing begins with the entries of the destination. Expected: it resumes, or reports the timeout.
--control: the outage is shorter than the timeout.
"""

import pathlib
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S = 4


def main():
    with Cluster(options="--replicas 1") as cluster:
        cluster.import_records([{"path": f"file{index}", "kind": "file"} for index in range(3000)], "/data")
        listing = cluster.run_command("export /data").stdout + '{"path":"link","kind":"hardlink","target":"absent"}'
        assert cluster.run_command("import - /data/backup", check=False, input=listing).returncode == 2
        source = pathlib.Path(cluster.directory, "listing")
        source.write_text(cluster.run_command("export /data").stdout)
        cluster.inject_fault("pause")
        command = f"import - /data/backup --timeout {TIMEOUT_S}"
        importer = cluster.start_command(command, stdin=source.open(), stderr=subprocess.PIPE, text=True)
        time.sleep(TIMEOUT_S * (0.5 if IS_CONTROL else 1.5))
        cluster.inject_fault("resume")
        errors = importer.communicate()[1]
        print(f"the repetition exited with {importer.returncode}: {errors.strip()}")
        return "EEXIST" in errors


run_reproducer(main)
