"""`backup_at_scale.py NODES VEHICLES PAIRS` backs up and restores 40,000 dossiers under the pilot's traffic.

Runs of the fleet take turns with and without one backup after another. In the last, every node is killed,
and the backup is restored to three quarters as many. It prints a line for each run.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import PROGRAM, ROOT, Cluster, eventually, harborline
from test_backup import back_up, flags_of, park_many
from trial import cpu_s, end
from upgrade_at_scale import PILOT, WARM_UP_S

DOSSIERS = 40_000


def back_up_throughout(cluster, fleet):
    taken = []
    while fleet.poll() is None:
        began = time.monotonic()
        file, contents = back_up(cluster)
        taken.append((round(time.monotonic() - began, 1), contents["dossiers"], file.stat().st_size >> 20))
    return {"backups_s_dossiers_mib": taken}


def lose_all_and_restore(cluster, _):
    time.sleep(2 * WARM_UP_S)
    flagged = {flag["vehicle"] for flag in flags_of(cluster).values()}
    file, _ = back_up(cluster)
    end(cluster, *cluster.names)
    began = time.monotonic()
    cluster.names = cluster.names[: len(cluster.names) * 3 // 4]
    cluster.run("restore", "--from", file, "--nodes", len(cluster.names))
    restored = time.monotonic()
    cluster.run("up")
    eventually(lambda: cluster.status()["null_trust"] is not None)
    times = {"restore_s": restored - began, "up_s": time.monotonic() - restored}
    trusts = [json.loads(cluster.run("dossier", name, "--json").stdout)["trust"] for name in flagged]
    return times | {"flagged_before": len(flagged), "still_flagged": sum(trust < 0.5 for trust in trusts)}


def run(folder, nodes, vehicles, pairs):
    scenario = ["--scenario", ROOT / "scenarios" / "harborline.toml"]
    for name, count in PILOT.items():
        scenario += ["--set", f"{name}={count * vehicles // PILOT['traffic.connected']}"]
    city, summary = folder / "city.geojson", folder / "summary"
    harborline("simulate", *scenario, "--duration", 1, "--city", city)
    with Cluster(folder, city, nodes) as cluster:
        park_many(cluster, DOSSIERS - vehicles)
        runs = [(None, 25), (back_up_throughout, 25)] * pairs + [(lose_all_and_restore, 50)]
        for number, (meanwhile, seconds) in enumerate(runs):
            command = [PROGRAM, "fleet", "--dir", cluster.dir, *scenario, "--duration", seconds]
            command += ["--summary", summary, "--warm-up", WARM_UP_S, "--threads", 4, "--sensor-threads", 6]
            command += ["--name-prefix", f"run{number}-"]
            pids = [] if meanwhile is lose_all_and_restore else list(map(cluster.pid, cluster.names))
            used_s = sum(map(cpu_s, pids))
            with subprocess.Popen(list(map(str, command)), stdout=sys.stderr) as fleet:
                seen = meanwhile(cluster, fleet) if meanwhile else {}
            seen |= {"nodes_cpu_s": round(sum(map(cpu_s, pids)) - used_s, 1), "load": os.getloadavg()[0]}
            verdict = json.loads(harborline("check", "--summaries", summary, "--json", check=False).stdout)
            breaches = {name: one["count"] for name, one in verdict["breaches"].items() if one["count"]}
            print(json.dumps(seen | verdict["latency"]["all"] | {"breaches": breaches}), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        run(Path(scratch), *map(int, sys.argv[1:]))
