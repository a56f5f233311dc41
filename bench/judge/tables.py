"""Prints scores as Markdown. Each is a percentage, with its 95% interval."""
from collections import Counter
from collections.abc import Sequence

import numpy as np

from .scoring import LAG_S, ROUNDING_S, STEADY_SHARE, accused, caught, lie_groups
from .splits import Array, Split

PROMISED_S = 3


def markdown(heading: list[str], rows: list[list[object]]) -> str:
    lines: list[Sequence[object]] = [heading, ["---"] * len(heading), *rows]
    return "".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines)


def kinds_of_traffic(split: Split) -> dict[str, Array]:
    """The vehicles of each. Unless a grade is named it is production, and unless the yard is, streets."""
    tags = split.vehicles
    yard = tags["conditions"] == "yard"
    square = tags["generator"] == "square"
    usual = (tags["grade"] == "production") & ~yard & ~square
    mixed = usual & (tags["fleet"] != "one make") & (tags["generator"] != "flatland")
    kinds = {"all but squares": ~square, "mixed fleet": mixed}
    kinds |= {f"mixed, {name}": mixed & (tags["generator"] == name) for name in ("simulator", "raycast")}
    kinds |= {f"one make, {name}": usual & ~mixed & (tags["generator"] == name)
              for name in np.unique(tags["generator"])}
    troubled = np.isin(tags["conditions"], ["jam", "lossy", "canyon"])
    kinds |= {"rain, fog, night, sun": usual & ~troubled & (tags["conditions"] != "fine"),
              "jams, canyons, lossy radios": usual & troubled,
              "makes not named": usual & (tags["fleet"] == "unnamed"),
              "ten-minute drives": tags["drive"] == "ten minutes", "yard": yard}
    kinds |= {f"grade: {grade}": ~yard & ~square & (tags["grade"] == grade)
              for grade in ("exact", "better", "worse", "research", "lasting ghosts")}
    kinds |= {f"squares: {grade}": square & (tags["grade"] == grade) for grade in ("exact", "production")}
    return {name: among for name, among in kinds.items() if among.any()}


def by_traffic(split: Split, judges: dict[str, Array]) -> str:
    groups = lie_groups(split)
    nobody = np.full(len(split.vehicles["liar"]), np.inf)
    rows: list[list[object]] = []
    for name, among in kinds_of_traffic(split).items():
        lies = [caught(split, nobody, among, groups[group]).total for group in ("trucks", "phantoms")]
        rows.append([name, f"{accused(split, nobody, among).hours:.0f}, {lies[0]}, {lies[1]}",
                     *(accused(split, blamed, among) for blamed in judges.values()),
                     *(caught(split, blamed, among, groups[group])
                       for group in ("trucks", "phantoms") for blamed in judges.values())])
    figures = [f"{figure}: {judge}" for figure in ("accused", "trucks in 3 s", "phantoms in 3 s")
               for judge in judges]
    return markdown(["traffic", "hours, trucks, phantoms", *figures], rows)


def by_lie(split: Split, judges: dict[str, Array]) -> str:
    """The lies that have no promise of 3 s, or that try an excuse."""
    lies, groups = split.lies, lie_groups(split)
    steady = lies["told_share"] >= STEADY_SHARE

    def named(*words: str) -> Array:
        return np.array([any(word in script for word in words) for script in lies["script"]])

    kinds = {"truck, on and off": ~steady & (lies["kind"] == "hidden") & groups["on and off"],
             "phantom, on and off": ~steady & (lies["kind"] == "phantom") & groups["on and off"],
             "truck never listed": named("never") & groups["trucks"],
             "with an accomplice": named("collud"),
             "with a false excuse": named("occluder", "false-range", "false-field", "sigma", "confidence")}
    kinds |= {f"lesser: {kind}": groups["lesser"] & (lies["kind"] == kind)
              for kind in np.unique(lies["kind"])}
    grade = split.vehicles["grade"]
    nobody = np.full(len(grade), np.inf)
    rows: list[list[object]] = []
    for sensors, among in (("all", grade != ""), ("exact", grade == "exact")):
        for name, these in kinds.items():
            if count := caught(split, nobody, among, these).total:
                shares = [caught(split, blamed, among, these, in_time)
                          for in_time in (True, False) for blamed in judges.values()]
                rows.append([name, sensors, count, *shares])
    figures = [f"{figure}: {judge}" for figure in ("in 3 s", "ever") for judge in judges]
    return markdown(["lie", "sensors", "lies", *figures], rows)


def by_cause(split: Split) -> str:
    """The honest vehicles that are accused, by the lie and the route that convicted, and by their make."""
    tags = split.vehicles
    makes = np.array(["drawn" if make.startswith("make-") else make or "none" for make in tags["make"]])
    rows: list[list[object]] = []
    for name, among in kinds_of_traffic(split).items():
        these = among & ~tags["liar"] & (tags["cause"] != "")
        rows.append([name, *("; ".join(f"{count} {key}" for key, count in Counter(keys[these]).most_common())
                             for keys in (tags["cause"], makes))])
    return markdown(["traffic", "accused, by cause", "by make"], rows)


def ceiling(split: Split) -> str:
    """Honest drives with an error that is witnessed for as long as a lie has, by the truth alone."""
    tags = split.vehicles
    longest_s = {kind: np.zeros(len(tags["liar"])) for kind in ("hidden", "phantom")}
    for number, recording in enumerate(split.recordings):
        slips = recording["verdicts"]["longest_slip_s"]
        own = tags["recording"] == number
        for kind, spans in longest_s.items():
            spans[own] = [slips[kind].get(name, 0) for name in tags["name"][own]]
    # A judge must have decided before the last report of the 3 s is shown.
    blamed = [np.where(longest_s[kind] >= PROMISED_S + tags["thinned"] * allowance_s - 2 * LAG_S - ROUNDING_S,
                       tags["last_s"], np.inf) for kind, allowance_s in (("hidden", 2), ("phantom", 1))]
    knows_ghosts = np.isin(tags["generator"], ["simulator", "raycast"])
    rows: list[list[object]] = [
        [name, accused(split, blamed[0], among), accused(split, blamed[1], among & knows_ghosts)]
        for name, among in kinds_of_traffic(split).items()]
    return markdown(["traffic", "drives that lose a clear truck so long", "drives with such a ghost"], rows)
