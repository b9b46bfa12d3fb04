"""Partitions between the machines of a `Testbed`, and the documented replacement of a machine in place."""

import itertools
import os
import pathlib
import shutil
import signal

from batch_session import BatchProcess
from machines_support import SUBNET
from reproducer import BINARY, run_shell

OPERATOR, REPLACEMENT = "operator", 5


def set_links(testbed, sources, destinations, is_up):
    """Adds or removes an `unreachable` route in both directions. OPERATOR is the namespace of the script."""
    for pair in itertools.product(sources, destinations):
        for source, destination in (pair, pair[::-1]):
            ip = "ip" if source == OPERATOR else f"ip -n machines-{source}"
            address = testbed.ip_addresses.get(destination, f"{SUBNET}.254")
            run_shell(f"{ip} route {'delete' if is_up else 'replace'} unreachable {address}")


def start_shard(testbed):
    """Returns the machines of the leader, the two followers and the two witnesses. The machine REPLACEMENT is idle."""
    testbed.start_cluster(5, "--shards 1")
    testbed.start_agent(REPLACEMENT)
    testbed.run_command("cluster transfer-leader --shard 0 --replica 0")
    return [testbed.find_host(f"s0r{index}") for index in (0, 1, 2, 255, 254)]


def start_local_session(machine, options):
    """Starts `fs batch` on `machine`, with its own copy of the cluster directory."""
    shutil.copytree("cluster", f"client{machine}")
    wrapper = pathlib.Path(f"client{machine}.sh").absolute()
    wrapper.write_text(f'#!/bin/sh\nexec nsenter --net=/run/netns/machines-{machine} {BINARY} "$@"\n')
    wrapper.chmod(0o755)
    return BatchProcess(str(wrapper), f"client{machine}", options)


def signal_machines(testbed, machines, signal_number):
    for machine in machines:
        for pid in [testbed.agents[machine].pid, *testbed.list_server_pids(machine)]:
            os.kill(pid, signal_number)


def replace_machine(testbed, machine):
    """Follows "replace a machine in place" of manual/repair.md. The replacement has an empty disk."""
    testbed.run_command(f"cluster change-address {testbed.get_address(machine)} {testbed.get_address(REPLACEMENT)}")
    testbed.run_command("cluster up --timeout 20")


def move_witness_to_isolated_side(testbed, witness, isolated, others, restarts_witness):
    """Afterwards `witness` reaches only `isolated`. The agents of `isolated` are paused, because within a second they would learn the
    new address from the agent of `witness` and end the old process. Without that pause the election wins in about half of the runs."""
    for machine in isolated:
        os.kill(testbed.agents[machine].pid, signal.SIGSTOP)
    set_links(testbed, others, [witness], is_up=False)
    if restarts_witness:
        testbed.kill_agent(witness)
        testbed.start_agent(witness)
    set_links(testbed, isolated, [witness], is_up=True)
