# Bug: VERDICT-19
# Seconds: 5
# Cores: 1
"""junit.xml shows promises as passed that the run gave no chance to fail.

The load only reads, on one shard, and there is no fault. So nothing is saved, and no transaction runs.
Expected: `durability` and `atomicity` are skipped, as `reachability` is. With --control the script looks at that promise.
"""

from xml.etree import ElementTree

from harness_support import run_flushline, write_campaign
from reproducer import IS_CONTROL, run_reproducer


def shows_bug():
    write_campaign(2, load_keys="mix_percent = { getattr = 100 }")
    result = run_flushline("sim", "campaign.toml", "--output", "run")
    assert result.returncode in (0, 3), result.stdout
    cases = {case.get("name"): case for case in ElementTree.parse("run/junit.xml").iter("testcase")}
    names = ["reachability"] if IS_CONTROL else ["durability", "atomicity"]
    passed_names = [name for name in names if cases[name].find("skipped") is None]
    print(f"reported as passed: {passed_names}")
    return passed_names


run_reproducer(shows_bug)
