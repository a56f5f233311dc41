"""Says where each node's time went in each phase of a run, by the kernel's accounts and its metrics."""

import contextlib
import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from timeline import metrics_at

SETTLED_SHARE_TRUNCATED = 0.01
ANSWER_BUCKET = 'answer_seconds_bucket{le="'

Account = dict[str, float]


def threads_of(pid: int) -> Account:
    """Seconds by use. A lane's time in the kernel is nearly all spent on sockets."""
    account: Account = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
        user_s, kernel_s = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields.split()[11:13])
        queued_s = int((task / "schedstat").read_text().split()[1]) / 1e9
        uses = {"disk": user_s + kernel_s} if name == "disk" else {"compute": user_s, "send": kernel_s}
        if name.startswith("lane"):
            uses |= {"queued": queued_s, name: user_s + kernel_s}
        for use, seconds in uses.items():
            account[use] = account.get(use, 0) + seconds
    return account


def total(accounts: list[Account]) -> Account:
    return {name: sum(account.get(name, 0) for account in accounts) for name in set().union(*accounts)}


def spread(values: list[float]) -> str:
    ordered = sorted(values) or [0]
    return "/".join(f"{ordered[round(share * (len(ordered) - 1))]:.0f}" for share in (0.5, 0.9, 1))


def answer_ms(account: Account, share: float) -> float:
    """The upper bound of the bucket that holds this share of a node's answers."""
    wanted = share * account.get("answer_seconds_count", 0)
    buckets = (name for name, count in account.items() if name.startswith(ANSWER_BUCKET) and count >= wanted)
    return min((1000 * float(name.split('"')[1]) for name in buckets), default=0)


def busiest_lane(account: Account) -> float:
    return max((seconds for name, seconds in account.items() if name.startswith("lane ")), default=0)


def settled_after_s(seconds: list[Account]) -> int:
    """The end of the last second in which the node marked more than a few of its scenes."""
    marked = (
        index + 1
        for index, second in enumerate(seconds)
        if second.get("truncated_answers_total", 0) > SETTLED_SHARE_TRUNCATED * second.get("reports_total", 0)
    )
    return max(marked, default=0)


class TimeSpent(threading.Thread):
    def __init__(self, addresses: list[str], pid_of: Callable[[int], int], duration_s: float) -> None:
        super().__init__(daemon=True)
        self.addresses, self.pid_of = addresses, pid_of
        self.first, self.duration_s = int(time.time()) + 1, int(duration_s) - 1
        self.samples: list[list[Account]] = [[] for _ in addresses]

    def run(self) -> None:
        for second in range(self.duration_s):
            time.sleep(max(0, self.first + second - time.time()))
            for node, address in enumerate(self.addresses):
                account: Account = {}
                with contextlib.suppress(OSError, ValueError, IndexError):  # It is down.
                    account = threads_of(self.pid_of(node)) | metrics_at(address) | {"up": time.monotonic()}
                self.samples[node].append(account)

    def rises(self, node: int, start: int, end: int) -> list[Account]:
        """For each second. One in which the node was down is empty."""
        samples = self.samples[node][start:end + 1]
        return [
            {name: max(0, new[name] - old.get(name, 0)) for name in new} if "reports_total" in old else {}
            for old, new in zip(samples, samples[1:])
        ]

    def text(self, phases: dict[str, float], seconds: list[dict[str, Any]], cores_per_node: float) -> str:
        """Takes each phase's start, and the verdict's seconds."""
        starts = [max(0, int(start) - 1) for start in phases.values()]
        rows = (
            f"{name}: {self.phase_text(start, end, seconds, cores_per_node)}\n"
            for name, start, end in zip(phases, starts, [*starts[1:], self.duration_s - 1])
        )
        return "Time spent (a/b/c: the median node, nine in ten, the last)\n" + "".join(rows)

    def phase_text(self, start: int, end: int, seconds: list[dict[str, Any]], cores_per_node: float) -> str:
        by_second = [self.rises(node, start, end) for node in range(len(self.addresses))]
        nodes = [node for node in map(total, by_second) if node.get("reports_total")]
        whole = Counter(total(nodes))
        span = [second for second in seconds if start <= second["t"] - self.first < end]
        reports = sum(second["city"]["reports"] + second["hot"]["reports"] for second in span)
        fresh = 100 - 100 * sum(second["not_fresh"] for second in span) / max(reports, 1)
        uses = " ".join(
            f"{use} {100 * whole[use] / (whole['up'] * cores_per_node):.0f}"
            for use in ("compute", "send", "disk", "queued")
        )
        last = max(nodes, key=lambda node: busiest_lane(node) / node["up"])

        def work(node: Account) -> str:
            cpu_us = 1e6 * node["cpu_seconds_total"] / node["reports_total"]
            views = node["views_total"] / node["reports_total"]
            return f"{node['reports_total'] / node['up']:.0f}/s {cpu_us:.0f} us {views:.1f} views"

        return (
            f"{end - start} s, fresh {fresh:.1f}%, gap {max(s['gap_at_10_hz_ms'] for s in span):.0f} ms, "
            f"marked {100 * whole['truncated_answers_total'] / whole['reports_total']:.0f}%, "
            f"{whole['takeovers_total']:.0f} takeovers\n"
            f" % of cores: {uses}; syncing {100 * whole['sync_seconds_sum'] / whole['up']:.0f}% of the time\n"
            f" top lane % {spread([100 * busiest_lane(node) / node['up'] for node in nodes])}, "
            f"p50 ms {spread([answer_ms(node, 0.5) for node in nodes])}, "
            f"p99 {spread([answer_ms(node, 0.99) for node in nodes])}, "
            f"settled s {spread([settled_after_s(node) for node in by_second if any(node)])}\n"
            f" mean {work(dict(whole))}; last {work(last)}"
        )
