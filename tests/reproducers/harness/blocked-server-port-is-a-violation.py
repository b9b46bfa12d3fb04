# Bug: VERDICT-7
# Expected failure: violation unexplained-timeout
# Race: on a busy machine, recorded starvation excuses the timeouts
# Seconds: 20
# Cores: 1
"""A firewall rule that blocks the servers' ports for the load machine, but not the agent's port, gives `violation`.

The servers are healthy throughout. Expected: `inconclusive`. With --control there is no such rule.
"""

import time

from harness_support import print_verdict, read_report, run_in_workspace, write_campaign
from reproducer import IS_CONTROL, require, run_shell

NFT_COMMAND = "nsenter --net=/run/netns/harness-m0 nft"


def shows_bug(workspace):
    write_campaign(12, load_keys="operation_deadline_s = 5")
    workspace.create_machines([["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", "--set", "cluster.replicas=1")
    time.sleep(2)
    if not IS_CONTROL:
        run_shell(f"""{NFT_COMMAND} 'add table ip firewall;
            add chain ip firewall input {{ type filter hook input priority 0; }};
            add rule ip firewall input tcp dport 7400 accept; add rule ip firewall input tcp sport 7400 accept;
            add rule ip firewall input ip saddr 192.168.77.2 drop'""")
        time.sleep(7)
        run_shell(f"{NFT_COMMAND} delete table ip firewall")
    exit_code = run.wait(140)
    report = read_report()
    print_verdict(report)
    require(IS_CONTROL or report["operations"]["timed_out"] > 0, "no operation timed out")
    return exit_code == 1


run_in_workspace(shows_bug)
