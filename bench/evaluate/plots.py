"""Draws an evaluation's results, as time-to-catch.png and ablation.png in a folder."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

from results import ABLATED, SOURCES, Estimate, Cells, flags_per_hour, median_s, read_cells, seconds, share

Values = list[float]

SLOWEST_S = 6.0  # Anything slower is drawn at this edge.
FALSE_FLAG_LIMIT_PER_HOUR = 0.02 * 6
SCRIPTS_DRAWN = 10


def draw_catches(cells: Cells) -> Figure:
    figure = Figure(figsize=(11, 8), layout="constrained")
    for axes, source in zip(figure.subplots(2, 2, sharey=True).flat, SOURCES):
        for result in cells.get(f"{source}/production/calibrated", []):
            if not result["product"]:
                continue
            lies = sorted(result["lies"]["detection"]["lies"].items(),
                          key=lambda lie: -len(lie[1]["times_s"]))
            for script, lie in sorted(lies[:SCRIPTS_DRAWN]):
                times_s = [seconds(time) for time in lie["times_s"]]
                steps = [step / 20 for step in range(int(20 * SLOWEST_S) + 1)]
                caught = [100 * sum(time <= step for time in times_s) / max(len(times_s), 1)
                          for step in steps]
                axes.plot(steps, caught, label=script)
        axes.axvline(3, color="grey", linestyle=":")
        axes.set(title=source, xlabel="witnessed seconds", ylabel="liars down-weighted, %")
        axes.legend(fontsize="x-small", loc="upper left")
    return figure


def with_bars(estimates: Sequence[Estimate], scale: float, most: float) -> tuple[Values, list[Values]]:
    values, lows, highs = ([min(scale * getattr(estimate, part), most) for estimate in estimates]
                           for part in ("value", "low", "high"))
    return values, [[max(0.0, value - low) for value, low in zip(values, lows)],
                    [max(0.0, high - value) for value, high in zip(values, highs)]]


def draw_trade_off(cells: Cells, source: str, share_axes: Any, time_axes: Any) -> None:
    results = sorted(cells.get(f"{source}/production/default", []), key=lambda one: float(one["setting"]))
    for method in dict.fromkeys(result["method"] for result in results):
        settings = [(one["drives"], one["lies"]["all_lies"]) for one in results if one["method"] == method]
        rates, rate_bars = with_bars([flags_per_hour(drives) for drives, _ in settings], 1, 1000)
        shares = with_bars([share(lie["caught_in_3_s"]) for _, lie in settings], 100, 100)
        medians = with_bars([median_s(lie) for _, lie in settings], 1, SLOWEST_S)
        for axes, (values, bars) in ((share_axes, shares), (time_axes, medians)):
            axes.errorbar(rates, values, bars, rate_bars, marker="o", elinewidth=0.5, label=method)
    for axes in (share_axes, time_axes):
        axes.set_xscale("symlog", linthresh=0.1)
        axes.axvline(FALSE_FLAG_LIMIT_PER_HOUR, color="grey", linestyle=":")
    share_axes.set(title=source, ylabel="caught within 3 s, %")
    time_axes.set(xlabel="false flags per driving hour (dotted: 2% in ten minutes)",
                  ylabel=f"median time to catch, s ({SLOWEST_S:.0f} or more at the top)")


def draw_ablation(cells: Cells) -> Figure:
    figure = Figure(figsize=(11, 8), layout="constrained")
    grid = figure.subplots(2, len(ABLATED), sharex=True, sharey="row")
    for column, source in enumerate(ABLATED):
        draw_trade_off(cells, source, *grid[:, column])
    grid[0, 0].legend(fontsize="small")
    return figure


def main(results: Path, folder: Path) -> None:
    cells = read_cells(results)
    draw_catches(cells).savefig(folder / "time-to-catch.png", dpi=90)
    draw_ablation(cells).savefig(folder / "ablation.png", dpi=90)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
