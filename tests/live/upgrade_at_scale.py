"""`upgrade_at_scale.py VEHICLES SECONDS` takes the steps of test_upgrade_rolling.py on the pilot's 120 nodes.

It prints what the fleet saw, and the machine's load meanwhile.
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


def run(folder, vehicles, seconds):
    scenario = ["--scenario", ROOT / "scenarios" / "harborline.toml"]
    for name, count in PILOT.items():
        scenario += ["--set", f"{name}={count * vehicles // PILOT['traffic.connected']}"]
    city, summary = folder / "city.geojson", folder / "summary"
    harborline("simulate", *scenario, "--duration", 1, "--city", city)
    with Supervised(folder, city, nodes=120) as cluster:
        give_zones(cluster, 3)
        command = [NEXT, "fleet", "--dir", cluster.dir, *scenario, "--duration", seconds]
        command += ["--summary", summary, "--warm-up", WARM_UP_S, "--threads", 4, "--sensor-threads", 4]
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
    seen = {key: verdict[key] for key in ("passed", "breaches", "flags")} | verdict["latency"]["all"]
    print(json.dumps(seen | {"flags_kept": len(kept), "upgraded_after_s": took_s, "load_averages": loads}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run(Path(scratch), int(sys.argv[1]), int(sys.argv[2]))
