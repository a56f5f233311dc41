"""Draws the plots of docs/figures.md from verdicts that `harborline check --json` printed."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import pyplot

DEADLINE_MS = 150
UNANSWERED_MS = 400  # Where a quantile is drawn that falls among reports with no answer.


def shown(latency_ms: float | None) -> float:
    return UNANSWERED_MS if latency_ms is None else min(latency_ms, UNANSWERED_MS)


def over_time(axes: Any, verdicts: list[Any]) -> None:
    seconds = verdicts[0]["seconds"]
    for place, label in (("city", "the city"), ("hot", "the hot intersection")):
        busy = [second for second in seconds if second[place]["reports"]]
        if busy:
            times = [second["t"] - seconds[0]["t"] for second in busy]
            axes.plot(times, [shown(second[place]["p99_ms"]) for second in busy], label=label, linewidth=1)
    axes.set(xlabel="seconds after the warm-up", ylabel="each second's p99, ms")


def over_load(axes: Any, verdicts: list[Any]) -> None:
    vehicles = [verdict["vehicles"] for verdict in verdicts]
    for key, label in (("p50_ms", "p50"), ("p99_ms", "p99")):
        axes.plot(vehicles, [shown(verdict["latency"]["all"][key]) for verdict in verdicts], "o", label=label)
    axes.set(xlabel="vehicles at the intersection", ylabel="report to scene, ms")


def main() -> None:
    plots = {"time": over_time, "load": over_load}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("image", type=Path)
    parser.add_argument("verdicts", type=Path, nargs="+")
    options = parser.parse_args()

    figure, axes = pyplot.subplots(figsize=(8, 3.2), layout="constrained")
    plots[options.plot](axes, [json.loads(path.read_text()) for path in options.verdicts])
    axes.axhline(DEADLINE_MS, color="grey", linestyle="--", linewidth=1, label="deadline")
    axes.set_yscale("log")
    axes.set_yticks([5, 10, 25, 50, DEADLINE_MS, UNANSWERED_MS], ["5", "10", "25", "50", "150", "no answer"])
    axes.minorticks_off()
    axes.legend(frameon=False, loc="lower right", ncols=3)
    figure.savefig(options.image, dpi=110)


if __name__ == "__main__":
    main()
