#!/usr/bin/python3
"""Measures what vehicles see while a live cluster's nodes fail. Prints one JSON object.

  kill, stop, term   SIGKILL, SIGSTOP or SIGTERM to the first region's leader, again and again
  power              SIGKILL to every node, timed from the last one's restart
  clock              the leader's clock is set an hour ahead, and back. It needs small_machine.c
  heir-clock         the followers' clocks are set an hour ahead, and then SIGTERM to the leader. It
                     needs small_machine.c too
  stalls             two pauses of the leader that are just long enough to depose it, and then SIGSTOP
  hunt               every 1.5 s the leader is killed and restarted or, each third time, paused for 0.6 s
  operate            no faults, but an operator restarts every node, and adds, drains and replaces one
  none               no faults: the undisturbed gap, and takeovers that nothing called for
"""
import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from usage import usage_of

WARM_UP_S = 4.0
PERIOD_S = 6.0  # Leaves time for the leadership to return before the next fault.
OUTAGE_S = 1.5
STALLS_S = (0.12, 0.2)
SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP, "term": signal.SIGTERM, "power": signal.SIGKILL,
           "clock": signal.SIGUSR2, "heir-clock": signal.SIGTERM, "stalls": signal.SIGSTOP}
OPERATIONS = [["nodes", "restart"], ["nodes", "add", "n3"], ["up"], ["nodes", "drain", "n0"],
              ["nodes", "replace", "n1"], ["up"]]
UNDOING = {signal.SIGSTOP: signal.SIGCONT, signal.SIGUSR2: signal.SIGUSR2}


@dataclass
class Delivery:
    sent_s: float  # Since the first report.
    fresh_s: float | None  # When a fresh scene that wasn't degraded answered it.


class Cluster:
    def __init__(self, program: list[str], folder: Path) -> None:
        self.program = program
        self.folder = folder

    def run(self, *arguments: str) -> str:
        line = [*self.program, *arguments, "--dir", str(self.folder)]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def pid(self, node: str) -> int:
        return int((self.folder / "nodes" / node / "pid").read_text())

    def replicas(self) -> list[int]:
        """The first region's processes, the leader first."""
        return [self.pid(node) for node in self.status()["regions"][0]["replicas"]]

    def epochs(self) -> int:
        return sum(region["epoch"] for region in self.status()["regions"])

    def used(self) -> tuple[float, int]:
        """The nodes' processor seconds, and the bytes that they have sent to the disk."""
        usages = [usage_of(self.pid(node["node"])) for node in self.status()["nodes"]]
        return sum(usage.cpu_s for usage in usages), sum(usage.written_bytes for usage in usages)


def stall(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


def lead_up(cluster: Cluster, fault: str) -> list[int]:
    """Does what comes before the fault. Returns the processes whose clocks it has set wrong."""
    for stall_s in STALLS_S if fault == "stalls" else ():
        stall(cluster.replicas()[0], stall_s)
        time.sleep(0.6)
    heirs = cluster.replicas()[1:] if fault == "heir-clock" else []
    for heir in heirs:
        os.kill(heir, signal.SIGUSR2)
    time.sleep(0.5 if heirs else 0)
    return heirs


def strike(cluster: Cluster, fault: str, began: float) -> float:
    """Makes one fault and mends it. Returns when its measurement starts, in seconds since `began`."""
    wrong_clocks = lead_up(cluster, fault)
    every_node = [cluster.pid(node["node"]) for node in cluster.status()["nodes"]]
    pids = every_node if fault == "power" else cluster.replicas()[:1]
    struck = time.monotonic()
    for pid in pids:
        os.kill(pid, SIGNALS[fault])
    time.sleep(OUTAGE_S)
    for pid in wrong_clocks:
        os.kill(pid, signal.SIGUSR2)
    if SIGNALS[fault] in UNDOING:
        os.kill(pids[0], UNDOING[SIGNALS[fault]])
    else:
        struck = time.monotonic() if fault == "power" else struck
        cluster.run("up")
    return struck - began


def hunt(cluster: Cluster, faults: int, began: float) -> None:
    for turn in range(faults):
        time.sleep(max(0.0, began + WARM_UP_S + turn * OUTAGE_S - time.monotonic()))
        leader = cluster.replicas()[0]
        if turn % 3 == 2:
            stall(leader, 0.6)
        else:
            os.kill(leader, signal.SIGKILL)
            time.sleep(0.2)
            cluster.run("up")


def operate(cluster: Cluster) -> None:
    time.sleep(WARM_UP_S)
    for operation in OPERATIONS:
        cluster.run(*operation)
        time.sleep(PERIOD_S / 2)


def read_deliveries(log: Path) -> list[list[Delivery]]:
    with log.open() as lines:
        records = [json.loads(line) for line in lines if '"delivery"' in line[:24]]
    first = min(record["t"] for record in records)
    vehicles = defaultdict(list)
    for record in records:
        good = record["latency_ms"] is not None and not record["stale"] and not record["degraded"]
        sent_s = record["t"] - first
        fresh_s = sent_s + record["latency_ms"] / 1e3 if good else None
        vehicles[record["vehicle"]].append(Delivery(sent_s, fresh_s))
    return list(vehicles.values())


def measure(vehicles: list[list[Delivery]], start_s: float, end_s: float) -> dict[str, float]:
    """The longest gap that overlaps the window, when the last such gap closed, and the reports missed."""
    gap_s = closed_s = 0.0
    reports = missed = 0
    for deliveries in vehicles:
        within = [delivery for delivery in deliveries if start_s <= delivery.sent_s <= end_s]
        reports += len(within)
        missed += sum(delivery.fresh_s is None for delivery in within)
        fresh = sorted(delivery.fresh_s for delivery in deliveries if delivery.fresh_s is not None)
        for before, after in zip(fresh, fresh[1:]):
            if after >= start_s and before <= end_s:
                gap_s = max(gap_s, after - before)
            if before <= start_s <= after:
                closed_s = max(closed_s, after - start_s)
    return {"gap_ms": gap_s * 1e3, "served_after_ms": closed_s * 1e3, "reports": reports, "missed": missed}


def summarise(windows: list[dict[str, float]], figure: str) -> dict[str, Any]:
    values = [round(window[figure]) for window in windows]
    return {figure: {"median": statistics.median(values), "worst": max(values), "each": values}}


def play(cluster: Cluster, options: argparse.Namespace, log: Path) -> dict[str, Any]:
    epochs, (cpu_s, written) = cluster.epochs(), cluster.used()
    line = [options.program, "drive", "--dir", str(cluster.folder), "--reports", options.reports,
            "--out", str(log), "--radio-loss", options.radio_loss, "--radio-round-trip-ms", options.radio_ms]
    with subprocess.Popen(line, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as drive:
        assert drive.stderr
        next(line for line in drive.stderr if "playing" in line)
        began = time.monotonic()
        strikes = []
        if options.fault == "operate":
            operate(cluster)
        if options.fault == "hunt":
            hunt(cluster, options.faults, began)
        for turn in range(options.faults if options.fault in SIGNALS else 0):
            time.sleep(max(0.0, began + WARM_UP_S + turn * PERIOD_S - time.monotonic()))
            strikes.append(strike(cluster, options.fault, began))
        drive.communicate()
    vehicles = read_deliveries(log)
    result: dict[str, Any] = {"fault": options.fault, "takeovers": cluster.epochs() - epochs}
    if options.fault == "none":
        used = cluster.used()
        result |= {"cpu_s": round(used[0] - cpu_s, 2), "written_mb": round((used[1] - written) / 1e6, 1)}
    if options.fault not in SIGNALS:
        whole = measure(vehicles, WARM_UP_S, float("inf"))
        return result | {figure: round(whole[figure]) for figure in ("gap_ms", "reports", "missed")}
    if options.fault == "power":
        return result | summarise([measure(vehicles, at, at) for at in strikes], "served_after_ms")
    # The windows after the outages have the node's return, and the handover back to it.
    outages = [measure(vehicles, at - 0.2, at + OUTAGE_S - 0.2) for at in strikes]
    returns = [measure(vehicles, at + OUTAGE_S - 0.2, at + PERIOD_S - 0.2) for at in strikes]
    return result | summarise(outages, "gap_ms") | summarise(outages, "missed") | {
        "return": summarise(returns, "gap_ms") | summarise(returns, "missed")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fault", choices=[*SIGNALS, "hunt", "operate", "none"])
    parser.add_argument("--city", required=True)
    parser.add_argument("--reports", required=True, help=f"at least {WARM_UP_S} s, plus {PERIOD_S} s a fault")
    parser.add_argument("--faults", type=int, default=6)
    parser.add_argument("--nodes", default="3")
    parser.add_argument("--radio-loss", default="0")
    parser.add_argument("--radio-round-trip-ms", dest="radio_ms", default="0")
    parser.add_argument("--cores", help="confine the nodes to these, such as 0,1")
    parser.add_argument("--spinners", type=int, default=0, help="busy processes that share those cores")
    parser.add_argument("--program", default="build/harborline")
    parser.add_argument("--first-program", help="the nodes start as this, so that a restart upgrades them")
    parser.add_argument("--base-port", dest="port", default="16000")
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and the log, which stay")
    options = parser.parse_args()
    pinned = ["taskset", "--cpu-list", options.cores] if options.cores else []
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        cluster = Cluster([*pinned, options.program], folder / "cluster")
        spinners = [subprocess.Popen([*pinned, "sha256sum", "/dev/zero"]) for _ in range(options.spinners)]
        try:
            first = Cluster([*pinned, options.first_program or options.program], cluster.folder)
            first.run("up", "--city", options.city, "--nodes", options.nodes, "--base-port", options.port)
            print(json.dumps(play(cluster, options, folder / "log.jsonl")))
        finally:
            for spinner in spinners:
                spinner.kill()
            cluster.run("down")


if __name__ == "__main__":
    main()
