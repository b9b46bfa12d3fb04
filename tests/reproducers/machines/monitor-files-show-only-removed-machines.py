# Bug: WRONG-20
# Seconds: 10
# Cores: 1
"""With fresh copies of the four documented monitor files, the machines come from the creation-time `deployment.toml`.

Once all original machines are replaced, the metrics report those as down and omit the current ones.
With --control one original machine stays.
"""

from machines_support import run_test
from reproducer import IS_CONTROL


def test_monitor(testbed):
    testbed.start_cluster(3, "--shards 1")
    replaced_count = 2 if IS_CONTROL else 3
    for machine in range(replaced_count):
        testbed.start_agent(machine + 3)
        testbed.run_command(f"cluster add-machine {testbed.get_address(machine + 3)}")
        testbed.run_command(f"cluster remove-machine {testbed.get_address(machine)}")
    testbed.copy_cluster_files("monitor", ["deployment.toml", "topology.toml", "monitor.token", "tls.crt"])
    testbed.run_command("cluster machines", cluster="monitor", check=False)
    metrics = testbed.run_command("cluster metrics", cluster="monitor", is_quiet=True).stdout
    observed = sorted(line for line in metrics.splitlines() if line.startswith("flushline_agent_up"))
    expected = [
        f'flushline_agent_up{{agent="{testbed.get_address(machine)}"}} 1.0'
        for machine in range(replaced_count, replaced_count + 3)
    ]
    print(f"expected {expected}\nobserved {observed}")
    return int(observed != expected)


run_test(test_monitor)
