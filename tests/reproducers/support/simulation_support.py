"""Seeds of the simulator. A seed changes its meaning with the code, so a script that needs one is a race."""

import pathlib
import shutil
import tempfile

from harness_support import print_verdict, read_report, run_flushline


def run_seed(seed, campaign="", *options):
    """Returns the report of one seed of the TOML text `campaign`, or of the embedded campaign."""
    pathlib.Path("campaign.toml").write_text(campaign)
    campaign_paths = ["campaign.toml"] if campaign else []
    output_directory = tempfile.mkdtemp()
    # Its limits are in virtual time, and the runner's timeout ends a run that hangs.
    result = run_flushline("sim", *campaign_paths, "--seed", seed, *options, "--output", output_directory, timeout_s=None)
    assert result.returncode in (0, 1, 3), f"`sim` exited with {result.returncode}: {result.stdout}"
    report = read_report(output_directory)
    shutil.rmtree(output_directory)
    print(f"seed {seed}")
    print_verdict(report)
    for item in report["requirements"]:
        if not item["is_met"]:
            print(f"  missed {item['key']}: required {item['required']}, measured {item['measured']}")
    return report


def has_missed_requirement(report, key_prefix):
    return any(item["key"].startswith(key_prefix) and not item["is_met"] for item in report["requirements"])
