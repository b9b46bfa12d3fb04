# Bug: LOSS-88
# Expected failure: the shard serves nothing, and keeps the resumed disks
# Seconds: 45
# Cores: 1
"""As LOSS-88: two replicas are rebuilt, their new machines fail, the operator resumes the shard, and a client saves a file. The
files of the failed machines are rescued to new drives. They boot 3 s before the resumed machines, which happen to reboot. The
abandoned members start on copies, and so begin an era with the present time. The member that both histories have then tells the
resumed ones that they are removed.

Expected: the resumed disks stay, and the shard serves their history.
With --control the failed machines return with their own files.
"""

import glob
import shutil
import time

from operator_helpers import Site
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until


def count_removed_replicas(site, machine):
    text = open(f"{site.get_deployment_directory(machine)}/topology.toml").read()
    return sum("is_removed = true" in record and "witness" not in record for record in text.split("[[changes]]"))


def test_resumption():
    site = Site()
    site.start_cluster(5, "--shards 1 --capacity-gib 1 --rebuild-delay 3")
    site.run_command("fs create /initial")
    hosts = [site.find_host(f"s0r{index}") for index in range(2)]
    others = [machine for machine in range(5) if machine not in hosts]
    ids = [site.list_machines()[machine]["id"] for machine in others]
    for count, host in enumerate(hosts, 1):
        site.kill_machines(host)
        require(wait_until(lambda: count_removed_replicas(site, others[0]) == count, 60), "no rebuild")
    time.sleep(2)
    site.kill_machines(*others)
    shutil.rmtree(site.get_directory(hosts[1]))
    for host in hosts:
        site.start_agent(host)
    site.run_command("cluster up --timeout 3", False)
    site.run_command(f"cluster force-drain {' '.join(ids)}")
    site.run_command("cluster resume --accept-data-loss")
    site.run_command("fs create /after-resume")

    for directory in [] if IS_CONTROL else map(site.get_deployment_directory, others):
        run_shell(f"cp -a --sparse=always {directory} copy; rm -r {directory}; mv copy {directory}")
    site.kill_machines(*hosts)
    for machine in others:
        site.start_agent(machine)
    time.sleep(3)
    for host in hosts:
        site.start_agent(host)
    time.sleep(12)
    site.run_command("cluster status")
    for index, host in enumerate(hosts):
        assert glob.glob(f"agent{host}/deployments/*/disks/s0r{index}.disk"), f"the disk of s0r{index} was deleted"
    result = site.run_command("fs --timeout 10 ls /", False)
    if result.returncode:
        print("the shard serves nothing, and keeps the resumed disks")
        return True
    lost = sorted({"initial", "after-resume"} - set(result.stdout.split()))
    print(f"lost after the return of the machines: {lost}")
    return lost


run_reproducer(test_resumption)
