# Bug: WRONG-104
# Seconds: 5
# Cores: 0.5
"""A `quota set --project` that is repeated as its error advises succeeds without finishing the assignment. No fault.

The inner project is above its limit. `quota remove` fails halfway with EDQUOT, because the outer project is too small.
The operator sets the inner quota again with a higher limit. That gives EDQUOT from the old limit: "raise that and repeat this
command". The repetition skips the walk, because the quota exists and the top has its project. The control omits the removal.
Expected: after a successful `quota set --project`, every inode below the directory counts for the project.
"""

import json

from features_helpers import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT = 300
INNER = "/s0/outer/inner"


def detect_bug():
    with Cluster(1) as cluster:
        listing = [{"path": f"inner/data/{index}", "kind": "file"} for index in range(FILE_COUNT)]
        cluster.run_command("import - /s0/outer", input="".join(json.dumps(record) + "\n" for record in listing))
        cluster.run_command(f"quota set --project {INNER} --inodes 100")
        cluster.run_command("quota set --project /s0/outer --inodes 250")
        commands = [] if IS_CONTROL else [f"quota remove --project {INNER}"]
        for command in commands + [f"quota set --project {INNER} --inodes 400"] * 2:
            result = cluster.run_command(command, check=False)
            print(f"$ {command}: exit code {result.returncode} {result.stderr.strip()}")
        assert result.returncode == 0, "the repetition failed"
        usage = cluster.get_quota(f"--project {INNER}")["inodes"]
        if usage != FILE_COUNT + 2:
            print(f"`quota set` succeeded, but counts {usage} of {FILE_COUNT + 2} inodes")
        return usage != FILE_COUNT + 2


run_reproducer(detect_bug)
