"""Samples a cluster's metrics during a run, and lays them beside what the vehicles got."""

import contextlib
import threading
import time
import urllib.request
from typing import Any

COUNTERS = {
    "truncated": "truncated_answers_total",
    "degraded": "degraded_answers_total",
    "unjudged": "unjudged_reports_total",
    "takeovers": "takeovers_total",
}

Metrics = dict[str, float]


def metrics_at(address: str) -> Metrics:
    """Empty while the node is down."""
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics", timeout=2) as page:
        samples = (line.rpartition(" ") for line in page.read().decode().splitlines() if line[:1] != "#")
        return {name.removeprefix("harborline_"): float(value) for name, _, value in samples}
    return {}


class Timeline(threading.Thread):
    def __init__(self, addresses: list[str], step_s: int, duration_s: float) -> None:
        super().__init__(daemon=True)
        first = int(time.time()) + 1
        self.addresses = addresses
        self.times = range(first, first + int(duration_s), step_s)
        self.samples: list[list[Metrics]] = []

    def run(self) -> None:
        for at in self.times:
            time.sleep(max(0, at - time.time()))
            self.samples.append([metrics_at(address) for address in self.addresses])

    def text(self, seconds: list[dict[str, Any]]) -> str:
        """Takes the verdict's seconds."""
        step_s = self.times.step
        rows: list[list[object]] = [["s", "reports", "not fresh", "gap ms", *COUNTERS, "cores", "busiest"]]
        for start, before, after in zip(self.times, self.samples, self.samples[1:]):

            def rises(name: str) -> list[float]:
                return [max(0, new.get(name, 0) - old.get(name, 0)) for old, new in zip(before, after)]

            span = [second for second in seconds if start <= second["t"] < start + step_s]
            cores = [cpu_s / step_s for cpu_s in rises("cpu_seconds_total")]
            rows.append(
                [
                    start - self.times.start,
                    sum(second["city"]["reports"] + second["hot"]["reports"] for second in span),
                    sum(second["not_fresh"] for second in span),
                    round(max((second["gap_at_10_hz_ms"] for second in span), default=0)),
                    *(round(sum(rises(name))) for name in COUNTERS.values()),
                    f"{sum(cores):.1f}",
                    f"{max(cores):.2f}",
                ]
            )
        return "".join("".join(f"{cell:>10}" for cell in row) + "\n" for row in rows)
