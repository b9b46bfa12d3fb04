"""Changes that most agents cannot write to `placement.toml`, or that only one agent accepts."""

import glob
import os
import pathlib
import shutil
import signal
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_shell, wait_until


def run_change_and_restart(command, machine_count):
    """Runs `command` while only agent 0 can store a state, and restarts the other agents without that one.

    Returns the exit code, and the cluster with a directory from before the command.
    """
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(machine_count)}")
    shutil.copytree("cluster", "second")
    lock_paths = [] if IS_CONTROL else glob.glob("cluster-agent[1-9]/deployments/*/placement.lock")
    for path in lock_paths:
        run_shell(f"rm {path}; mkdir {path}")
    exit_code = cluster.run_command(command, False).returncode
    for index in range(machine_count):
        cluster.kill_agent(index)
    for path in lock_paths:
        os.rmdir(path)
    for index in range(1, machine_count):
        cluster.start_agent(index)
    return exit_code, Cluster("second")


def test_repeated_up(absent_agents):
    """Returns whether `cluster up`, without `absent_agents`, confirms a setting that only agent 0 has stored."""
    option = "--rebuild-delay 86400"
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(3)}")
    shutil.copytree("cluster", "second")
    lock_paths = [] if IS_CONTROL else glob.glob("cluster-agent[12]/deployments/*/placement.lock")
    for path in lock_paths:
        run_shell(f"rm {path}; mkdir {path}")
    exit_codes = [cluster.run_command(f"cluster configure {option}", False).returncode]
    for index in absent_agents:
        cluster.kill_agent(index)
    exit_codes.append(cluster.run_command(f"cluster up {option}", False).returncode)
    for index in list(cluster.agents):
        cluster.kill_agent(index)
    for path in lock_paths:
        os.rmdir(path)
    for index in (1, 2):
        cluster.start_agent(index)
    is_lost = "86400" not in Cluster("second").run_command("cluster configure").stdout
    print(f"exit codes {exit_codes}, and the setting is {'lost' if is_lost else 'kept'}")
    return 0 in exit_codes and is_lost


def fail_change_and_restart(command):
    """Interrupts `command` so that only agent 0 of three accepts its change, and restarts the others without that one.

    Returns the cluster with a directory from before the command. With --control the command does not run.
    """
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(3)}")
    shutil.copytree("cluster", "second")
    if not IS_CONTROL:
        (path,) = pathlib.Path().glob("cluster-agent1/deployments/*/register.bin")
        content = path.read_bytes()
        for index in 0, 2:
            cluster.agents[index].send_signal(signal.SIGSTOP)
        process = cluster.start_command(command)
        require(wait_until(lambda: path.read_bytes() != content, 30), "agent 1 has promised nothing")
        time.sleep(1)
        for index in 1, 2:
            cluster.kill_agent(index)
        cluster.agents[0].send_signal(signal.SIGCONT)
        output = process.communicate()[0]
        print(output, end="")
        require("may still take effect" in output, "the command has proposed nothing")
    for index in list(cluster.agents):
        cluster.kill_agent(index)
    for index in 1, 2:
        cluster.start_agent(index)
    return Cluster("second")
