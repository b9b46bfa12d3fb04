"""One cluster in the working directory, which every command uses."""

import json
import os
import subprocess

from batch_session import BatchProcess
from reproducer import BINARY, run_reproducer


def run_command(command, check=True):
    result = subprocess.run([BINARY, *command.split()], capture_output=True, text=True, timeout=150)
    if check and result.returncode:
        raise RuntimeError(f"`{command}` exited with {result.returncode}: {result.stderr}")
    return result


def inject_fault(action, shard, replica="all"):
    run_command(f"fault {action} --shard {shard} --replica {replica}")


def get_shard_status(shard):
    return json.loads(run_command("cluster status --json", check=False).stdout)["shards"][shard]


class Batch(BatchProcess):
    """A session that prints its replies."""

    def __init__(self, options=""):
        super().__init__(BINARY, "cluster", options)

    def execute_request(self, op, **fields):
        reply = super().execute_request(op, **fields)
        print(f"  {op} {fields} -> {json.dumps(reply)[:300]}")
        return reply


def run_test(test, up_options):
    """Runs `test` as the reproducer, on a cluster that `cluster up` starts with `up_options`."""

    def run_on_cluster():
        os.environ["FLUSHLINE_CLUSTER"] = os.path.abspath("cluster")
        run_command(f"cluster up --capacity-gib 1 {up_options}")
        return test()

    run_reproducer(run_on_cluster)
