"""Interrupts `add-shards` at a step of the decision about its placement."""

import os
import pathlib
import signal
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_shell, wait_until


def read_register(machine):
    (path,) = pathlib.Path().glob(f"agent{machine}/deployments/*/register.bin")
    return path.read_bytes()


def has_accepted_value(machine):
    """In MessagePack, 0x92 begins the pair of a ballot and a value."""
    return b"accepted\x92" in read_register(machine)


def start_slow_command(arguments):
    """Each send of the command takes 100 ms, so its requests reach the agents one after another."""
    sends = "sendto,sendmsg,writev"
    strace = f"strace -f -qq -o /dev/null -e trace={sends} -e inject={sends}:delay_exit=100000"
    return subprocess.Popen([*strace.split(), BINARY, *arguments.split()], start_new_session=True)


def leave_placement_on_first_machine(testbed, shard_count, cluster="cluster"):
    """Kills `add-shards` once the first machine, and no other, has accepted its placement."""
    command = start_slow_command(f"cluster add-shards {shard_count} --cluster {cluster}")
    is_accepted = wait_until(lambda: has_accepted_value(0), 60, 0)
    os.killpg(command.pid, signal.SIGKILL)
    command.wait()
    require(is_accepted, "no placement was proposed")
    require(not any(map(has_accepted_value, list(testbed.agents)[1:])), "the placement reached another machine")


def start_cluster_with_spare_machine(testbed):
    """Returns the address of that machine, which gets a member of the next shard."""
    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(3)
    testbed.run_command(f"cluster add-machine {testbed.get_address(3)}")
    return testbed.get_address(3)


def remove_without_first_machine(testbed, address):
    run_shell(f"ip route add blackhole {testbed.ip_addresses[0]}")
    testbed.run_command(f"cluster remove-machine {address}")
    run_shell(f"ip route delete blackhole {testbed.ip_addresses[0]}")


def remove_machine_of_killed_command(testbed):
    address = start_cluster_with_spare_machine(testbed)
    leave_placement_on_first_machine(testbed, 1)
    if not IS_CONTROL:
        remove_without_first_machine(testbed, address)


def test_suspended_command(testbed, remove_machine):
    """Calls `remove_machine` while `add-shards` has the promises of a majority. Returns whether the shard is missing."""
    address = start_cluster_with_spare_machine(testbed)
    content = read_register(2)
    command = start_slow_command("cluster add-shards 1 --timeout 5 --cluster cluster")
    is_promised = wait_until(lambda: read_register(2) != content, 60, 0)
    os.killpg(command.pid, signal.SIGSTOP)
    require(is_promised and not any(map(has_accepted_value, range(4))), "the command did not stop before its proposal")
    remove_machine(address)
    os.killpg(command.pid, signal.SIGCONT)
    exit_code = command.wait() and testbed.run_command("cluster add-shards 1 --timeout 20", False).returncode
    testbed.run_command("cluster status")
    return exit_code or len(testbed.get_status()["shards"]) != 2
