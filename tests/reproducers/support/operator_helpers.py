"""A TLS cluster whose machines are agents on loopback addresses, and a load whose sessions check every reply."""

import contextlib
import glob
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import threading
import time

from batch_session import BatchProcess
from reproducer import BINARY, wait_until


class Site:
    def __init__(self, binary=BINARY, name="", first_host=1):
        self.binary, self.name, self.first_host, self.agents = binary, name, first_host, {}
        self.cluster, self.secrets, self.start_time = f"cluster{name}", f"secrets{name}", time.monotonic()
        self.run_command("cluster create-secrets", cluster=self.secrets, is_quiet=True)

    def log(self, text):
        print(f"[{time.monotonic() - self.start_time:6.1f}] {text}", flush=True)

    def get_address(self, machine):
        return f"127.0.0.{self.first_host + machine}:7400"

    def get_directory(self, machine):
        return f"agent{self.name}{machine}"

    def start_agent(self, machine, secrets=None):
        directory = self.get_directory(machine)
        if not os.path.exists(f"{directory}/admin.token"):
            os.makedirs(directory, exist_ok=True)
            for path in glob.glob(f"{secrets or self.secrets}/*.token") + glob.glob(f"{secrets or self.secrets}/tls.*"):
                shutil.copy(path, directory)
        self.agents[machine] = subprocess.Popen(
            [self.binary, "agent", "--directory", directory, "--listen", self.get_address(machine)],
            stdout=subprocess.PIPE,
            stderr=open(f"{directory}.log", "a"),
        )
        assert self.agents[machine].stdout.readline(), f"agent {machine}: {open(f'{directory}.log').read()[-1000:]}"

    def list_pids(self, machine):
        """Returns the pid of the agent, and then those of its servers."""
        pids = [self.agents[machine].pid]
        for path in glob.glob(f"/proc/{pids[0]}/task/*/children"):
            with contextlib.suppress(OSError):
                pids += map(int, open(path).read().split())
        return pids

    def signal_machines(self, machines, signal_number):
        for pid in [pid for machine in machines for pid in self.list_pids(machine)]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def kill_machines(self, *machines):
        self.signal_machines(machines, signal.SIGSTOP)
        self.signal_machines(machines, signal.SIGKILL)
        for machine in machines:
            self.agents.pop(machine).wait()

    def write_inventory(self, machines, extra_keys=None):
        """Starts the missing agents, and returns the option that selects `machines`."""
        text = f'secrets = "{self.secrets}"\n'
        for machine in machines:
            if machine not in self.agents:
                self.start_agent(machine)
            text += f'[[agents]]\naddress = "{self.get_address(machine)}"\n{(extra_keys or {}).get(machine, "")}\n'
        pathlib.Path(f"inventory{self.name}.toml").write_text(text)
        return f"--inventory inventory{self.name}.toml"

    def start_cluster(self, machine_count, options, extra_keys=None):
        self.run_command(f"cluster up {self.write_inventory(range(machine_count), extra_keys)} {options}")

    def start_command(self, command, cluster=None, binary=None):
        return subprocess.Popen(
            [binary or self.binary, *command.split()],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env={**os.environ, "FLUSHLINE_CLUSTER": cluster or self.cluster},
        )

    def run_command(self, command, check=True, cluster=None, is_quiet=False, input=None, binary=None, timeout_s=200):
        """The exit code is -9 after `timeout_s`."""
        start, process = time.monotonic(), self.start_command(command, cluster, binary)
        try:
            output = process.communicate(input, timeout_s)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0]
        if not is_quiet or check and process.returncode:
            duration_s = time.monotonic() - start
            self.log(f"$ {command}  [exit code {process.returncode}, {duration_s:.1f} s]\n{output[-4000:]}".rstrip())
        assert not (check and process.returncode), f"`{command}` exited with {process.returncode}"
        return subprocess.CompletedProcess(command, process.returncode, output)

    def run_batch(self, requests, options="--concurrency 64", cluster=None, check=True):
        text = "".join(json.dumps(request) + "\n" for request in requests)
        output = self.run_command(f"fs batch {options}", False, cluster, True, text).stdout
        replies = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        failures = [(str(request)[:200], reply) for request, reply in zip(requests, replies) if not reply["ok"]]
        assert not check or len(replies) == len(requests) and not failures, f"{failures[:3]} {output[-300:]}"
        return replies

    def start_session(self, cluster=None, options=""):
        return BatchProcess(self.binary, cluster or self.cluster, options)

    def get_status(self, cluster=None):
        command = [self.binary, "cluster", "status", "--json", "--cluster", cluster or self.cluster]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "null")

    def list_machines(self, cluster=None):
        """Returns the report of each machine by its number."""
        status = self.get_status(cluster)
        reports = status.get("machines") or status["placement"]["machines"]
        return {int(it["address"].split(":")[0].split(".")[3]) - self.first_host: it for it in reports}

    def find_host(self, member):
        machines = self.list_machines().items()
        return next(machine for machine, it in machines if member in it["replicas"] + it.get("witnesses", []))

    def get_deployment_directory(self, machine):
        return max(glob.glob(f"{self.get_directory(machine)}/deployments/*"), key=os.path.getmtime)

    def wait_until_serving(self, timeout_s, cluster=None):
        def is_serving():
            status = self.get_status(cluster)
            return status and all(shard["leader"] is not None for shard in status["shards"])

        return wait_until(is_serving, timeout_s, 0.2)


class CheckedSession(threading.Thread):
    """Changes and reads a private tree, and compares each reply with a model. `problems` has the differences."""

    def __init__(self, site, name, seed, cluster=None, shard_count=2, interval_s=0.01):
        super().__init__(daemon=True)
        self.site, self.root, self.random, self.interval_s = site, f"/{name}", random.Random(seed), interval_s
        self.session = site.start_session(cluster, "--timeout 120")
        self.shard_count, self.problems, self.is_stopping = shard_count, [], False
        self.operation_count, self.max_latency_s, self.used_ids = 0, 0, set()
        self.directories, self.files, self.values = [], {}, {}
        self.execute_request("mkdir", path=self.root, mode="777")
        self.execute_request("mkdir", path=f"{self.root}/striped", stripes=2)
        self.directories.append(f"{self.root}/striped")
        for shard in range(shard_count):
            self.add_directory(shard)

    def report_problem(self, text):
        self.problems.append(text)
        self.site.log(f"PROBLEM {self.root}: {text[:400]}")

    def execute_request(self, op, **fields):
        start = time.monotonic()
        reply = self.session.execute_request(op, **fields)
        self.operation_count += 1
        self.max_latency_s = max(self.max_latency_s, time.monotonic() - start)
        if not reply or not reply["ok"]:
            self.report_problem(f"{op} {str(fields)[:150]} returned {reply}")
            raise RuntimeError("request failed")
        if op in ("create", "mkdir"):
            if reply["id"] in self.used_ids:
                self.report_problem(f"repeated id {reply}")
            self.used_ids.add(reply["id"])
        return reply

    def add_directory(self, shard):
        path = f"{self.root}/d{len(self.directories)}"
        self.execute_request("mkdir", path=path, shard=shard)
        self.directories.append(path)

    def execute_step(self):
        choice, new_path = self.random.random(), f"{self.random.choice(self.directories)}/f{self.operation_count}"
        path = self.random.choice(list(self.files)) if self.files else None
        durability = self.random.choice(["sync", "sync", "async"])
        while len(self.directories) <= self.shard_count:
            self.add_directory(len(self.directories) - 1)
        if not path or choice < 0.2 and len(self.files) < 300:
            self.files[new_path] = self.execute_request("create", path=new_path, durability=durability)["id"]
        elif choice < 0.3:
            self.execute_request("unlink", path=path, durability=durability)
            del self.files[path]
        elif choice < 0.5:
            self.execute_request("rename", path=path, to=new_path, durability=durability)
            self.files[new_path] = self.files.pop(path)
        elif choice < 0.55:
            self.execute_request("link", path=path, to=new_path)
            self.files[new_path] = self.files[path]
        elif choice < 0.7:
            value = f"{self.operation_count}:" + "x" * self.random.choice([1, 200, 300, 5000])
            self.execute_request("setxattr", path=path, name="user.v", value=value, durability=durability)
            self.values[self.files[path]] = value
        elif choice < 0.8 and self.files[path] in self.values:
            if self.execute_request("getxattr", path=path, name="user.v")["value"] != self.values[self.files[path]]:
                self.report_problem(f"wrong value of {path}")
        else:
            reply = self.execute_request("stat", path=path)
            link_count = list(self.files.values()).count(self.files[path])
            attributes = reply.get("attributes", reply)
            if (attributes["id"], attributes["link_count"]) != (self.files[path], link_count):
                self.report_problem(f"{path}: expected {self.files[path]} with {link_count} links, got {reply}")

    def run(self):
        with contextlib.suppress(RuntimeError):
            while not self.is_stopping:
                self.execute_step()
                time.sleep(self.interval_s)
            self.execute_request("fsync")

    def stop_load(self):
        self.is_stopping = True
        self.join()

    def compare_export(self, site, cluster=None):
        """Returns whether a listing of the tree equals the model."""
        output = site.run_command(f"export {self.root}", True, cluster, True).stdout
        records = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
        files = {f"{self.root}/{it['path']}": it for it in records if it["kind"] in ("file", "hardlink")}
        if differences := set(files) ^ set(self.files):
            self.report_problem(f"names differ: {sorted(differences)[:5]}")
        for path, record in files.items():
            value = dict(record.get("xattrs", [])).get("user.v")
            if record["kind"] == "file" and path in self.files and value != self.values.get(self.files[path]):
                self.report_problem(f"value of {path} differs")
        return not self.problems
