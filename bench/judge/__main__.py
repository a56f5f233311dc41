"""Trains the judge's ratio, or scores the judge that is built into the program.

Each step first makes the recordings that its folder lacks. They hold the program's verdicts,
so score a new model in a new folder.
"""
import argparse
import json
import os
import subprocess
from pathlib import Path

import numpy as np

from . import tables, training
from .scoring import first_blamed
from .splits import Array, Split, load

# The program adds its leaves in single precision.
AGREES_WITHIN_NATS = 0.01
CHECKED_RECORDINGS = 40
FIRST_OF_MORE_SQUARES = 100_000

BUILT_IN = Path(__file__).parents[2] / "src/service/ratio/model.json"


def run(options: argparse.Namespace, command: str, split: str, numbers: range, *more: str | Path) -> None:
    subprocess.run([options.program, command, "--corpus", options.corpus, "--split", split,
                    "--first", str(numbers.start), "--recordings", str(len(numbers)),
                    "--cores", str(options.cores), "--kitti", options.kitti, *more], check=True)


def made(options: argparse.Namespace, split: str) -> Split:
    first = 0 if split == "training" else options.first
    numbers = range(first, first + getattr(options, split))
    run(options, "features", split, numbers)
    if split != "training":
        return load(options.corpus, split, numbers)
    more = range(FIRST_OF_MORE_SQUARES, FIRST_OF_MORE_SQUARES + options.squares)
    run(options, "features", split, more, "--only-squares")
    squares = [number for number in more if (options.corpus / split / f"{number}.truth.json").exists()]
    return load(options.corpus, split, [*numbers, *squares])


def check_against_the_program(options: argparse.Namespace, split: Split, excesses: list[Array]) -> None:
    """The C++ must put the first recordings' runs as far above their bars as the training does."""
    numbers = range(min(CHECKED_RECORDINGS, options.training))
    run(options, "weigh", "training", numbers, "--model", options.model)
    for number in numbers:
        weighed = np.fromfile(split.folder / f"{number}.nats", np.float32)
        for head, excess in zip(split.heads, excesses):
            own = head.labels["recording"] == number
            by_program = weighed[head.labels["row"][own]]
            if not np.allclose(by_program, excess[own], rtol=0, atol=AGREES_WITHIN_NATS):
                raise ValueError(f"the program does not weigh {head.name} as the training does")


def train(options: argparse.Namespace) -> None:
    split = made(options, "training")
    trees, bars, excesses = {}, {}, []
    for head in split.heads:
        trees[head.name], nats = training.fit(split, head, options.cores)
        bars[head.name] = training.bar_for(split, head, nats, options.budget)
        excesses.append(training.nats_of(trees[head.name], head, np.arange(len(nats))) - bars[head.name])
    about = {"budget": options.budget, "training": options.training}
    options.model.write_text(training.model_text(about, trees, bars))
    check_against_the_program(options, split, excesses)
    print(f"Trained on {split.honest_hours():.0f} honest hours and {len(split.lies['kind'])} lies.",
          f"Bars: {json.dumps(bars)}")


def score(options: argparse.Namespace) -> None:
    for name in ("trial", "test", "validation", "real"):
        if getattr(options, name) == 0:
            continue
        split = made(options, name)
        judges = {"built in": first_blamed(split)}
        print(f"\n## {name}\n", tables.by_traffic(split, judges), tables.by_lie(split, judges),
              tables.by_cause(split), sep="\n")
        if name != "validation":
            print(tables.ceiling(split))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("step", choices=["train", "score"])
    parser.add_argument("--corpus", type=Path, default="build/judge", help="its folder")
    parser.add_argument("--model", type=Path, default=BUILT_IN, help="its file")
    parser.add_argument("--program", default="build/judge-corpus", help="that makes the corpus")
    parser.add_argument("--budget", type=float, default=0.01,
                        help="of ten-minute drives, for the ratios to accuse: other routes add 0.6%%")
    parser.add_argument("--kitti", default="", help="a checkout of AB3DMOT, for --real")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="how many to use")
    parser.add_argument("--first", type=int, default=20_000, help="of the recordings that are scored")
    parser.add_argument("--squares", type=int, default=3500, help="more numbers whose squares are trained on")
    for split, count in (("training", 2600), ("trial", 0), ("test", 1200), ("validation", 50), ("real", 0)):
        parser.add_argument(f"--{split}", type=int, default=count, help="how many recordings it has")
    options = parser.parse_args()
    (train if options.step == "train" else score)(options)


if __name__ == "__main__":
    main()
