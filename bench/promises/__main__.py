"""Records what vehicles and operators send and get back while nodes fail, and holds it against the promises.

It needs root, for namespaces. The status is 1 if a promise was broken, and 2 if a campaign could not be run.
"""

import argparse
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import record, verdicts
from .campaign import ROOT, Campaign
from .plans import PLANS

USUAL = [name for name in PLANS if name != "calm" and PLANS[name].shards == 1]


def judge(folder: Path) -> int:
    events = record.read(folder / "record")
    findings = verdicts.judge(events)
    text = f"{folder.name}: {verdicts.summary(events)}\n{findings.text()}"
    (folder / "verdict.txt").write_text(text + "\n")
    print(text, flush=True)
    return int(bool(findings.breaches))


def run_apart(options: argparse.Namespace, name: str) -> int:
    """Every process and network of a campaign ends with it."""
    folder = options.out / f"{name}-{options.seed}"
    folder.mkdir(parents=True)
    command = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", sys.executable, "-m",
               "bench.promises", name, "--inside", "--seed", options.seed, "--out", folder,
               "--build", options.build, "--released", options.released]
    subprocess.run(list(map(str, command)), cwd=ROOT)
    verdict = folder / "verdict.txt"
    if not verdict.exists():
        return 2
    if "BROKEN" in verdict.read_text():
        return 1
    shutil.rmtree(folder / "machines")
    return 0


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="python3 -m bench.promises", description=__doc__)
    add = parser.add_argument
    add("plans", nargs="*", default=USUAL, help=f"of {', '.join(PLANS)} (default: the small ones)")
    add("--seed", type=int, default=1)
    add("--out", type=path, default=ROOT / "run" / "promises", help="gets a new folder for each campaign")
    add("--jobs", type=int, default=2, help="campaigns at once. Each takes about two cores, and the pilot 16")
    add("--build", type=path, default=ROOT / "build")
    add("--released", type=path, default=os.environ.get("HARBORLINE_RELEASED"),
        help="the last release's program, for the upgrade (default: $HARBORLINE_RELEASED)")
    add("--judge", type=path, metavar="FOLDER", help="only judge this campaign's record again")
    add("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.judge:
        return judge(options.judge)
    if unknown := set(options.plans) - set(PLANS):
        parser.error(f"there is no plan {', '.join(sorted(unknown))}")
    if not options.released and any(PLANS[name].from_release for name in options.plans):
        parser.error("the upgrade needs --released, such as $(scripts/build-release)")
    if options.inside:
        Campaign(PLANS[options.plans[0]], options.seed, options.out, options.build, options.released).run()
        return judge(options.out)
    with ThreadPoolExecutor(options.jobs) as pool:
        statuses = list(pool.map(lambda name: run_apart(options, name), options.plans))
    for name, status in zip(options.plans, statuses):
        print(f"{name}: {['kept', 'a promise was broken', 'it could not be run'][status]}")
    return max(statuses)


if __name__ == "__main__":
    sys.exit(main())
