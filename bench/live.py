"""Runs a simulated fleet against a cluster on this machine, and prints latency, cost and detection.

It uses only the documented commands and the kernel's own accounts, so that any two commits can be compared.
The status is 1 if a promise was broken.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from time_spent import TimeSpent
from timeline import Timeline
from usage import Usage, usage_of

ROOT = Path(__file__).resolve().parents[1]
REPORTS_PER_VEHICLE_S = 10
SECONDS_PER_DAY = 86400
FLEET_SHARE_OF_CORES = 0.375
MOST_FLEET_CORES = 8
OUTAGE_S = 10

Json = dict[str, Any]


class Bench:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.cluster = ["--dir", folder / "cluster"]
        self.scenario = ["--scenario", options.scenario, "--seed", options.seed]
        for line in options.set:
            self.scenario += ["--set", line]
        self.nodes = [f"n{index}" for index in range(options.nodes)]
        self.killed: dict[str, Usage] = {}
        self.down: set[str] = set()
        self.timeline: Timeline | None = None
        self.time_spent: TimeSpent | None = None
        # Linux shares out a core by session, and each node has its own, so many nodes would starve the fleet.
        cores = sorted(os.sched_getaffinity(0))
        count = options.fleet_cores or min(MOST_FLEET_CORES, round(len(cores) * FLEET_SHARE_OF_CORES)) or 1
        self.fleet_cores, self.node_cores = cores[-count:], cores[:-count] or cores
        wanted = options.node_cores or options.nodes * (options.cores_per_node or 0)
        if wanted > len(self.node_cores):
            sys.exit(f"the nodes need {wanted} cores, and the fleet leaves {len(self.node_cores)}")
        self.node_cores = self.node_cores[: wanted or None]

    def command(self, *arguments: object) -> list[str]:
        return [str(argument) for argument in (self.options.program, *arguments)]

    def harborline(self, *arguments: object) -> str:
        result = subprocess.run(self.command(*arguments), capture_output=True, text=True)
        # These two give their verdict as a status of 1.
        if result.returncode not in ((0, 1) if arguments[0] in ("status", "check") else (0,)):
            sys.exit(result.stderr.strip())
        return result.stdout

    def pid_of(self, node: str) -> int:
        return int((self.folder / "cluster" / "nodes" / node / "pid").read_text())

    def usages(self) -> list[Usage]:
        return [self.killed[node] if node in self.down else self.usage(node) for node in self.nodes]

    def usage(self, node: str) -> Usage:
        """With what the node had used before it was killed."""
        try:
            usage = usage_of(self.pid_of(node))
        except (OSError, IndexError):
            log = (self.folder / "cluster" / "nodes" / node / "log").read_text()
            sys.exit(f"{node} has stopped by itself. Its log ends:\n{log[-1000:]}")
        if earlier := self.killed.get(node):
            usage.cpu_s += earlier.cpu_s
            usage.written_bytes += earlier.written_bytes
            usage.peak_resident_bytes = max(usage.peak_resident_bytes, earlier.peak_resident_bytes)
        return usage

    def kill(self, nodes: list[str]) -> None:
        nodes = [node for node in nodes if node not in self.down]
        self.killed |= {node: self.usage(node) for node in nodes}
        self.down.update(nodes)
        self.signal(nodes, signal.SIGKILL)
        print("killed", *nodes, file=sys.stderr)

    def kill_first_leader(self) -> None:
        status = json.loads(self.harborline("status", *self.cluster, "--json"))
        self.kill([status["regions"][0]["leader"]])
        if self.options.kill_for is not None:
            time.sleep(self.options.kill_for)
            self.start_nodes()

    def kill_a_tenth_and_restart(self) -> None:
        alive = [node for node in self.nodes if node not in self.down]
        self.kill(random.Random(self.options.seed).sample(alive, len(self.nodes) // 10))
        time.sleep(OUTAGE_S)
        headline, _table, *troubles = self.harborline("status", *self.cluster).split("\n\n")
        print(headline, *troubles, sep="\n", end="", file=sys.stderr)
        began = time.monotonic()
        self.start_nodes()
        print(f"every region served {time.monotonic() - began:.1f} s after the restart", file=sys.stderr)

    def lose_a_zone_and_get_it_back(self) -> None:
        options = self.options
        status = json.loads(self.harborline("status", *self.cluster, "--json"))
        hot_spot = status["regions"][0]
        lost = next(zone["nodes"] for zone in status["zones"] if hot_spot["leader"] in zone["nodes"])
        began = time.monotonic()
        if options.zone_pauses:
            self.signal(lost, signal.SIGSTOP)
        else:
            self.kill(lost)
        try:
            while time.monotonic() - began < options.zone_for:
                regions = json.loads(self.harborline("status", *self.cluster, "--json"))["regions"]
                if all(region["working"] == len(hot_spot["replicas"]) for region in regions):
                    print(f"all whole {time.monotonic() - began:.0f} s after the loss", file=sys.stderr)
                    break
                time.sleep(1)
            time.sleep(max(0, began + options.zone_for - time.monotonic()))
        finally:
            self.signal(lost if options.zone_pauses else [], signal.SIGCONT)
        began = time.monotonic()
        self.start_nodes()
        if json.loads(self.harborline("status", *self.cluster, "--json", "--wait", 120))["settled"]:
            print(f"all in place {time.monotonic() - began:.0f} s after the return", file=sys.stderr)

    def signal(self, nodes: list[str], number: int) -> None:
        for node in nodes:
            os.kill(self.pid_of(node), number)

    def start_nodes(self, *founding: object) -> None:
        threads = ["--threads", self.options.node_threads] if self.options.node_threads else []
        os.sched_setaffinity(0, self.node_cores)
        self.harborline("up", *self.cluster, *founding, *threads)
        os.sched_setaffinity(0, self.fleet_cores)
        self.down.clear()
        each = self.options.cores_per_node
        for index, node in enumerate(self.nodes if each else []):
            for thread in Path(f"/proc/{self.pid_of(node)}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), self.node_cores[index * each:][:each])

    def run(self) -> Json:
        options = self.options
        self.harborline("simulate", *self.scenario, "--city", self.folder / "city.geojson")
        start = ["--city", options.city or self.folder / "city.geojson", "--nodes", options.nodes]
        start += ["--base-port", options.base_port] if options.base_port else []
        start += ["--zones", options.zones] if options.zones else []
        try:
            self.start_nodes(*start)
            nodes = self.drive()
        finally:
            subprocess.run(self.command("down", *self.cluster), capture_output=True)
        verdict = json.loads(self.check("--json"))
        reports = max(verdict["latency"]["all"]["reports"], 1)
        nodes["cpu_us_per_report"] = 1e6 * nodes["cores"] * options.duration / reports
        effort = json.loads((self.folder / "effort.json").read_text())
        return {"nodes": nodes, "fleet": effort, "verdict": verdict}

    def check(self, *arguments: str) -> str:
        return self.harborline("check", "--summaries", self.folder / "summary", *arguments)

    def drive(self) -> Json:
        options = self.options
        cores = len(self.fleet_cores)
        command = self.command(
            *("fleet", *self.cluster, *self.scenario, *options.fleet_options),
            *("--duration", options.warm_up + options.duration, "--warm-up", options.warm_up),
            *("--summary", self.folder / "summary", "--effort", self.folder / "effort.json"),
            *("--threads", options.fleet_threads or max(3 * cores // 4, 1)),
            *("--sensor-threads", cores if options.ahead else (cores + 1) // 2),
            *(("--ahead", options.ahead) if options.ahead else ()),
        )
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as fleet:
            assert fleet.stderr
            try:
                for line in fleet.stderr:
                    if line == "playing\n":
                        break
                    sys.stderr.write(line)
                else:
                    sys.exit("the fleet never started")
                relay = threading.Thread(target=sys.stderr.writelines, args=[fleet.stderr])
                relay.start()
                nodes = self.measure_nodes()
                relay.join()
            except BaseException:
                fleet.kill()
                raise
        if fleet.returncode not in (0, 1):
            sys.exit("the fleet failed")
        return nodes

    def start_sampling(self) -> None:
        options = self.options
        if not options.timeline and not options.time_spent:
            return
        nodes = json.loads(self.harborline("status", *self.cluster, "--json"))["nodes"]
        addresses = [node["metrics"] for node in nodes]
        if options.timeline:
            self.timeline = Timeline(addresses, options.timeline, options.duration)
            self.timeline.start()
        if options.time_spent:
            self.time_spent = TimeSpent(addresses, lambda n: self.pid_of(nodes[n]["node"]), options.duration)
            self.time_spent.start()

    def phases(self) -> dict[str, float]:
        options = self.options
        back_at = None if options.zone_at is None else options.zone_at + options.zone_for
        starts = {"calm": 0, "leader killed": options.kill_at, "a tenth killed": options.tenth_at}
        starts |= {"zone away": options.zone_at, "zone back": back_at}
        return {name: start for name, start in starts.items() if start is not None}

    def measure_nodes(self) -> Json:
        """Covers the same seconds as the latency does."""
        options = self.options
        time.sleep(options.warm_up)
        began, before = time.monotonic(), self.usages()
        self.start_sampling()
        faults = (
            (options.kill_at, self.kill_first_leader),
            (options.tenth_at, self.kill_a_tenth_and_restart),
            (options.zone_at, self.lose_a_zone_and_get_it_back),
        )
        for at_s, fault in faults:
            if at_s is not None:
                time.sleep(max(0, began + at_s - time.monotonic()))
                fault()
        time.sleep(max(0, began + options.duration - time.monotonic()))
        span_s, after = time.monotonic() - began, self.usages()
        cores = [(end.cpu_s - start.cpu_s) / span_s for start, end in zip(before, after)]
        writes = [(end.written_bytes - start.written_bytes) / span_s for start, end in zip(before, after)]
        return {
            "count": options.nodes,
            "killed": list(self.killed),
            "cores": sum(cores),
            "busiest_cores": max(cores),
            "peak_resident_bytes": max(usage.peak_resident_bytes for usage in after),
            "mean_written_bytes_per_s": sum(writes) / len(writes),
            "most_written_bytes_per_s": max(writes),
        }


def cost_text(figures: Json, duration_s: float) -> str:
    nodes, fleet, latency = figures["nodes"], figures["fleet"], figures["verdict"]["latency"]["all"]
    reports = max(fleet["reports"], 1)
    cpu_us = nodes["cpu_us_per_report"]

    def traffic(way: str) -> str:
        each_second = REPORTS_PER_VEHICLE_S / reports
        size, datagrams = fleet[f"bytes_{way}"] * each_second, fleet[f"datagrams_{way}"] * each_second
        return f"{size / 1e3:.1f} KB and {datagrams:.1f} datagrams a second"

    def disk(key: str) -> str:
        return f"{nodes[key] / 1e6:.2f} MB/s ({nodes[key] * SECONDS_PER_DAY / 1e9:.0f} GB a day)"

    rows = {
        "load": f"{fleet['vehicles']} vehicles, {fleet['objects'] / reports:.1f} objects a report, "
        f"{nodes['count']} nodes, {duration_s:g} s",
        "all nodes' CPU": f"{cpu_us:.1f} us a report, "
        f"{1e6 / REPORTS_PER_VEHICLE_S / cpu_us:.0f} vehicles a core",
        "cores": f"{nodes['cores']:.2f} in all, {nodes['busiest_cores']:.2f} for the busiest node",
        "a node's peak memory": f"{nodes['peak_resident_bytes'] / 1e6:.0f} MB",
        "a vehicle sends": traffic("sent"),
        "a vehicle receives": traffic("received"),
        "a node writes": f"{disk('mean_written_bytes_per_s')}, at most {disk('most_written_bytes_per_s')}",
        "the fleet's own CPU": f"{1e6 * fleet['cpu_s'] / reports:.1f} us a report, "
        f"{fleet['cpu_s'] / fleet['played_s']:.2f} cores",
        "sent over 5 ms late": f"{100 * fleet['late_sends'] / reports:.3f}%, "
        f"by at most {fleet['latest_send_ms']:.1f} ms",
    }
    p99 = "never" if latency["p99_ms"] is None else f"{latency['p99_ms']:.1f} ms"
    lines = [f"  {label:<34}{value}\n" for label, value in rows.items()]
    return f"Cost\n{''.join(lines)}In short: p99 {p99}, {cpu_us:.1f} us of CPU a report.\n"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/bench", description=__doc__)
    add = parser.add_argument
    add("--scenario", type=Path, default=ROOT / "scenarios" / "harborline.toml", help="default: the pilot")
    add("--city", type=Path, help="in place of the scenario's map, such as the same roads in other regions")
    add("--seed", type=int, default=1)
    add("--set", action="append", default=[], metavar="LINE", help="TOML to read after the scenario")
    add("--nodes", type=int, default=8, help="node processes (default: 8)")
    add("--duration", type=float, default=30, help="seconds measured (default: 30)")
    add("--warm-up", type=float, default=3, help="seconds before those, left out (default: 3)")
    add("--kill-at", type=float, metavar="S", help="kill the hot spot's leader after S measured seconds")
    add("--kill-for", type=float, metavar="S", help="restart it after this long (default: it stays down)")
    add("--tenth-at", type=float, metavar="S", help=f"then kill a tenth of the nodes, for {OUTAGE_S} s")
    add("--zones", type=int, help="divide the nodes into this many zones")
    add("--zone-at", type=float, metavar="S", help="then kill the zone of the hot spot's leader")
    add("--zone-for", type=float, default=OUTAGE_S, metavar="S", help=f"for this long (default: {OUTAGE_S})")
    add("--zone-pauses", action="store_true", help="pause it instead, which looks like a power cut")
    add("--base-port", type=int, help="default: any that are free")
    add("--node-threads", type=int, help="default: the cores, shared among the nodes")
    sharing = parser.add_mutually_exclusive_group().add_argument
    sharing("--node-cores", type=int, help="shared by all the nodes (default: all but the fleet's)")
    sharing("--cores-per-node", type=int, help="give each node so many of its own instead")
    add("--fleet-cores", type=int, help="kept from the nodes (default: three eighths, and at most 8)")
    add("--fleet-threads", type=int, help="for its clients (default: three for every four cores)")
    add("--ahead", type=float, metavar="S", help="the fleet makes S seconds of reports before it starts")
    add("--scratch", type=Path, help="a folder on the disk to measure (default: the temporary folder)")
    add("--program", type=Path, default=ROOT / "build" / "harborline")
    add("--timeline", type=int, metavar="S", help="also print a row of figures for every S seconds")
    add("--time-spent", action="store_true", help="also print where the nodes' time went in each phase")
    add("--json", type=Path, metavar="FILE", help="also write every figure here")
    add("fleet_options", nargs="*", help="after --, options for `harborline fleet`")
    options = parser.parse_args()
    if options.duration <= 0 or options.warm_up < 0 or not 0 <= (options.kill_at or 0) < options.duration:
        parser.error("--duration must be above 0, --warm-up at least 0, and --kill-at within the duration")
    last_s = options.duration - OUTAGE_S
    if options.tenth_at is not None and not (options.kill_at or 0) <= options.tenth_at < last_s:
        parser.error(f"--tenth-at must follow --kill-at, and leave over {OUTAGE_S} s of the duration")
    last_s = options.duration - options.zone_for
    if options.zone_at is not None and not (options.zones and 0 <= options.zone_at < last_s):
        parser.error("--zone-at needs --zones, and the zone must return within the duration")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    with tempfile.TemporaryDirectory(prefix="harborline-bench-", dir=options.scratch) as folder:
        bench = Bench(options, Path(folder))
        figures = bench.run()
        if bench.timeline:
            print(bench.timeline.text(figures["verdict"]["seconds"]), end="")
        print(bench.check() + cost_text(figures, options.duration), end="")
        if bench.time_spent:
            cores_each = len(bench.node_cores) / options.nodes
            print(bench.time_spent.text(bench.phases(), figures["verdict"]["seconds"], cores_each), end="")
    if options.json:
        options.json.write_text(json.dumps(figures) + "\n")
    return 0 if figures["verdict"]["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
