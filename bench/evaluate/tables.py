"""Prints an evaluation's results as Markdown tables."""

import math
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from results import ABLATED, Estimate, Json, Studies, ablation, flags_per_hour, median_s, read_studies, share

Row = Sequence[object]


def table(title: str, heads: Row, rows: Iterable[Row]) -> None:
    print(f"### {title}\n")
    for row in (heads, ["---"] * len(heads), *rows):
        print("| " + " | ".join(map(str, row)) + " |")
    print()


def spread(estimate: Estimate, digits: int, scale: float = 1, unit: str = "") -> str:
    value, low, high = (
        "never" if math.isinf(part) else f"{scale * part:.{digits}f}"
        for part in (estimate.value, estimate.low, estimate.high)
    )
    return value if value == "never" else f"{value}{unit} ({low} to {high})"


def percent(figure: Json, digits: int = 0) -> str:
    return f"{100 * figure['share']:.{digits}f}%"


def mean(figure: Json, digits: int) -> str:
    return f"{figure['mean']:.{digits}f}" + (f" ± {figure['margin']:.{digits}f}" if figure["margin"] else "")


def catch_cells(lie: Json) -> Row:
    in_time = lie["caught_in_3_s"]
    return in_time["of"], spread(share(in_time), 1, 100, "%"), spread(median_s(lie), 2)


def false_flag_rows(studies: Studies) -> Iterator[Row]:
    for name, (product, *others) in studies.items():
        if name.endswith("/drives") and not others:
            detection = product["detection"]
            flagged = detection["false_flags"]
            causes = ", ".join(f"{count} {cause}" for cause, count in detection["false_flag_causes"].items())
            yield (name.removesuffix("/drives"), flagged["of"], spread(share(flagged), 2, 100, "%"),
                   spread(flags_per_hour(product), 3), causes or "none", percent(detection["null_trust"], 2))


def lie_rows(product: Json) -> Iterator[Row]:
    for script, lie in product["detection"]["lies"].items():
        stays = percent(lie["target_verified"], 1) if lie["target_verified"]["of"] else ""
        yield script, *catch_cells(lie), percent(lie["caught"]), percent(lie["never_witnessed"]), stays


def scene_rows(studies: Studies) -> Iterator[Row]:
    for name, (product, *others) in studies.items():
        if not others:
            accuracy = product["accuracy"]
            breaches = ", ".join(f"{tally['count']} {kind}" for kind, tally in product["breaches"].items())
            yield (name, f"{accuracy['fused_error_m']:.2f}, {accuracy['single_error_m']:.2f}",
                   percent(accuracy["id_kept"], 2), percent(accuracy["covered_verified"], 1),
                   percent(accuracy["verified_unreal"], 3),
                   f"{100 * product['load']['second_tier_share']:.2f}%", f"{product['reports'] / 1e6:.1f} M",
                   breaches or "none")


def ablation_rows(studies: Studies, source: str) -> Iterator[Row]:
    for drives, lies in ablation(studies, source):
        if drives["setting"] == 1 or "pooled" in drives["method"]:
            yield (drives["method"] + ("" if drives["setting"] == 1 else f", below {drives['setting']}"),
                   spread(flags_per_hour(drives), 2), *catch_cells(lies["all_lies"]),
                   mean(drives["dossier_bytes"], 0), mean(drives["judging_us"], 1), mean(drives["cpu_us"], 0),
                   mean(lies["fused_error_m"], 3))


def print_tables(studies: Studies) -> None:
    catch_heads = ("lies", "caught in 3 s", "median, s")
    table("False flags", ("sensors", "drives", "flagged", "per driving hour", "causes", "null trust"),
          false_flag_rows(studies))
    for name, (product, *others) in studies.items():
        if product["detection"]["lies"] and not others:
            table(name, ("script", *catch_heads, "caught at all", "never witnessed", "target verified"),
                  lie_rows(product))
    table("Scenes", ("study", "error fused, single, m", "ids kept", "covered verified", "verified unreal",
                     "second tier", "reports", "breaches"), scene_rows(studies))
    for source in ABLATED:
        table(f"{source}/ablation", ("method", "false flags per hour", *catch_heads, "dossier, bytes",
                                     "judging, µs", "replay, µs", "error, m"), ablation_rows(studies, source))


if __name__ == "__main__":
    print_tables(read_studies(Path(sys.argv[1])))
