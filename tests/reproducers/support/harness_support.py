"""Runs of the harness, their agents and their processes."""

import contextlib
import json
import os
import pathlib
import shutil
import subprocess

from reproducer import BINARY, require, run_reproducer, run_shell, wait_until


def run_flushline(*arguments, timeout_s=170, **options):
    return subprocess.run(
        [BINARY, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=timeout_s,
        **options,
    )


def run_scenario(*arguments):
    """An inconclusive verdict, as on a starved machine, counts as a missed trigger."""
    result = run_flushline("scenario", *arguments)
    require(result.returncode != 3, result.stdout)
    return result


def list_descendants(pid):
    """Returns (pid, arguments) for `pid` and each process below it."""
    try:
        found = [(pid, pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0"))]
        child_pids = [
            int(child)
            for task in os.listdir(f"/proc/{pid}/task")
            for child in read_text(f"/proc/{pid}/task/{task}/children").split()
        ]
    except OSError:
        return []
    return found + [item for child in child_pids for item in list_descendants(child)]


def read_text(path):
    try:
        return pathlib.Path(path).read_text(errors="replace")
    except OSError:
        return ""


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Workspace:
    """The processes, mounts and agents of a reproducer."""

    def __init__(self):
        self.processes, self.mountpoints, self.agents = [], [], {}

    def start_process(self, arguments, log_path):
        process = subprocess.Popen(
            list(map(str, arguments)),
            stdout=open(log_path, "a"),
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
        )
        self.processes.append(process)
        return process

    def find_pids(self, subcommand, roots=None):
        roots = [root for root in roots or self.processes if root.poll() is None]
        return [
            pid
            for root in roots
            for pid, arguments in list_descendants(root.pid)
            if subcommand is None or arguments[1:2] == [subcommand]
        ]

    def mount_tmpfs(self, path, size_mib):
        os.makedirs(path, exist_ok=True)
        run_shell(f"mount -t tmpfs -o size={size_mib}m,mode=700 tmpfs {path}")
        self.mountpoints.append(os.path.abspath(path))

    def create_machines(self, roles, has_clock_offsets=False):
        """Starts one agent for each item of `roles` in its own network namespace, and writes inventory.toml."""
        assert run_flushline("cluster", "create-secrets", "--cluster", "secrets").returncode == 0
        run_shell(
            "mount -t tmpfs tmpfs /run; ip link add bridge0 type bridge; ip address add 192.168.77.254/24 dev bridge0; ip link set bridge0 up"
        )
        inventory = 'secrets = "secrets"\n'
        self.has_clock_offsets = has_clock_offsets
        for index, agent_roles in enumerate(roles):
            name = f"harness-m{index}"
            run_shell(f"""ip netns add {name}; ip link add port{index} type veth peer name eth0 netns {name}
                ip link set port{index} master bridge0 up; ip -n {name} link set eth0 up; ip -n {name} link set lo up
                ip -n {name} address add 192.168.77.{index + 1}/24 dev eth0""")
            shutil.copytree("secrets", f"agent{index}", dirs_exist_ok=True)
            self.start_agent(index)
            inventory += f'[[agents]]\naddress = "192.168.77.{index + 1}:7400"\nroles = {json.dumps(agent_roles)}\n'
        pathlib.Path("inventory.toml").write_text(inventory)

    def restart_agents(self, indexes, clock_offset_s=0):
        """Kills and starts the agents. A new `clock_offset_s` changes their clocks, as a reboot does."""
        for index in indexes:
            self.agents[index].kill()
            self.agents[index].wait()
            self.start_agent(index, clock_offset_s)

    def start_agent(self, index, clock_offset_s=0):
        clock_offset_s += 100000 * (index + 1) if self.has_clock_offsets else 0
        clock = ["unshare", "--time", "--monotonic", clock_offset_s] if clock_offset_s else []
        log_length = len(read_text(f"agent{index}.log"))
        self.agents[index] = self.start_process(
            [
                "nsenter",
                f"--net=/run/netns/harness-m{index}",
                *clock,
                BINARY,
                "agent",
                "--directory",
                f"agent{index}",
                "--listen",
                "0.0.0.0:7400",
            ],
            f"agent{index}.log",
        )
        assert wait_until(lambda: "7400" in read_text(f"agent{index}.log")[log_length:], 10), read_text(
            f"agent{index}.log"
        )

    def start_run(self, *arguments, output="run"):
        """Returns once the load has started."""
        process = self.start_process([BINARY, "run", *arguments, "--output", output], "run.log")
        assert (
            wait_until(lambda: "clients and the faults" in read_text("run.log") or process.poll() is not None, 60)
            and process.poll() is None
        ), read_text("run.log")
        return process


def set_isolation(state):
    """Partitions the machines 0 and 1: an isolated port reaches only the bridge and the ports that are not isolated."""
    for index in range(2):
        run_shell(f"ip link set port{index} type bridge_slave isolated {state}")


def fill_filesystem(path):
    subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M"], stderr=subprocess.DEVNULL)


def read_report(directory="run"):
    return json.loads(pathlib.Path(directory, "report.json").read_text())


def write_campaign(duration_s, extra_text="", load_keys=""):
    """Writes campaign.toml, with one shard under a light load for `duration_s`."""
    pathlib.Path("campaign.toml").write_text(
        f"cluster.shards = 1\nnamespace.files = 1000\n[load]\nclients = 16\nops_per_s = 500\n{load_keys}\n[[phases]]\nduration_s = {duration_s}\n{extra_text}"
    )


def print_verdict(report):
    print("verdict:", report["verdict"])
    for text in (
        [f"violation {item['rule']}: {item['message']}" for item in report["violations"]]
        + [f"error: {item}" for item in report["errors"]]
        + [f"gap: {item}" for item in report["gaps"][:2]]
    ):
        print("  " + text[:300])


def run_in_workspace(shows_bug):
    run_reproducer(lambda: shows_bug(Workspace()))
