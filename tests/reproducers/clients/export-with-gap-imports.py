# Bug: LOSS-24
# Seconds: 5
# Cores: 1
"""An export that has lost records in its middle imports as a success.

Expected: the import fails, as it does for an export that has lost its end. With --control the export is complete.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT = 100


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.import_records(({"path": f"f{index}", "kind": "file"} for index in range(FILE_COUNT)), "/source")
        lines = cluster.run_command("export /source").stdout.splitlines(keepends=True)
        if not IS_CONTROL:
            del lines[40:50]
        exit_code = cluster.run_command("import - /copy", check=False, input="".join(lines)).returncode
        file_count = len(cluster.run_command("fs ls /copy", check=False).stdout.split())
        print(f"exit code {exit_code}, and {file_count} of {FILE_COUNT} files")
        return exit_code == 0 and file_count != FILE_COUNT


run_reproducer(detect_bug)
