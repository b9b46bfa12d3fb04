"""One cluster in the working directory, which every command uses."""

import json
import os
import select
import subprocess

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


class Batch:
    """One `fs batch` session."""

    def __init__(self, options=""):
        self.process = subprocess.Popen(
            [BINARY, "fs", "batch", *options.split()],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )

    def send_request(self, op, **fields):
        self.process.stdin.write(json.dumps(dict(op=op, **fields)).encode() + b"\n")

    def receive_reply(self, timeout_s=100):
        """Returns None after timeout_s."""
        if select.select([self.process.stdout], [], [], timeout_s)[0]:
            return json.loads(self.process.stdout.readline())

    def execute_request(self, op, **fields):
        self.send_request(op, **fields)
        reply = self.receive_reply()
        print(f"  {op} {fields} -> {json.dumps(reply)[:300]}")
        return reply


def run_test(test, up_options):
    """Runs `test` as the reproducer, on a cluster that `cluster up` starts with `up_options`."""

    def run_on_cluster():
        os.environ["FLUSHLINE_CLUSTER"] = os.path.abspath("cluster")
        run_command(f"cluster up --capacity-gib 1 {up_options}")
        return test()

    run_reproducer(run_on_cluster)
