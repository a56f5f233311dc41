"""`upgrade_at_scale.py VEHICLES SECONDS` takes the steps of test_upgrade_rolling.py on the pilot's 120 nodes.

It prints what the fleet saw, the machine's load meanwhile, and what happened in the worst seconds.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import ROOT, eventually, harborline
from supervised import NEXT, Supervised
from test_upgrade_rolling import give_zones, go_on_halfway_back_and_on_again

PILOT = {
    "traffic.connected": 4000,
    "traffic.unconnected": 1600,
    "hot_spot.connected": 300,
    "hot_spot.unconnected": 30,
}
WARM_UP_S = 5


class Noting(Supervised):
    """Notes when each command that changes something begins, and when each node starts."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.steps, self.starts = [], []

    def run(self, command, *arguments, **options):
        if command != "status":
            self.steps.append((time.time(), command))
        return super().run(command, *arguments, **options)

    def kill(self, *nodes):
        self.steps.append((time.time(), "kill " + " ".join(nodes)))
        super().kill(*nodes)

    def start(self, *nodes, **options):
        self.starts += [time.time()] * len(nodes)
        super().start(*nodes, **options)

    def account_of(self, seconds):
        zero = seconds[0]["t"]
        worst = sorted(seconds, key=lambda one: -one["gap_ms"])[:5]
        worst += sorted(seconds, key=lambda one: -one["not_fresh"])[:5]
        lines = [", ".join(f"{step} at {when - zero:.1f} s" for when, step in self.steps if when > zero)]
        for one in (one for one in seconds if one in worst):
            started = sum(-1 <= when - one["t"] < 1 for when in self.starts)
            lines.append(f"at {one['t'] - zero:.0f} s: gap {one['gap_ms']:.0f} ms, "
                         f"{one['not_fresh']} not fresh, {started} nodes started")
        return "\n".join(lines)


def run(folder, vehicles, seconds):
    scenario = ["--scenario", ROOT / "scenarios" / "harborline.toml"]
    for name, count in PILOT.items():
        scenario += ["--set", f"{name}={count * vehicles // PILOT['traffic.connected']}"]
    city, summary = folder / "city.geojson", folder / "summary"
    harborline("simulate", *scenario, "--duration", 1, "--city", city)
    with Noting(folder, city, nodes=120) as cluster:
        give_zones(cluster, 3)
        command = [NEXT, "fleet", "--dir", cluster.dir, *scenario, "--duration", seconds]
        command += ["--summary", summary, "--warm-up", WARM_UP_S, "--threads", 4, "--sensor-threads", 4]
        command += ["--effort", folder / "effort"]
        with subprocess.Popen(list(map(str, command)), stdout=sys.stderr):
            eventually(lambda: cluster.status()["null_trust"] is not None, timeout=120)
            began, loads = time.monotonic(), [os.getloadavg()[0]]
            time.sleep(WARM_UP_S)
            go_on_halfway_back_and_on_again(cluster)
            took_s = time.monotonic() - began
            loads.append(os.getloadavg()[0])
        assert took_s < seconds - WARM_UP_S, "the upgrade outlasted the traffic"
        kept = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
    verdict = json.loads(harborline("check", "--summaries", summary, "--json", check=False).stdout)
    print(cluster.account_of(verdict["seconds"]))
    seen = {key: verdict[key] for key in ("passed", "flags")} | verdict["latency"]["all"]
    seen["breaches"] = {name: one["count"] for name, one in verdict["breaches"].items() if one["count"]}
    effort = json.loads((folder / "effort").read_text())
    seen |= {key: effort[key] for key in ("late_sends", "latest_send_ms")}
    print(json.dumps(seen | {"flags_kept": len(kept), "upgraded_after_s": took_s, "load_averages": loads}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run(Path(scratch), int(sys.argv[1]), int(sys.argv[2]))
