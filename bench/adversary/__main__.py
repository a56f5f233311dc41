"""Searches for what one vehicle can do to a scene. The status is 1 if it finds a breach."""

import argparse
import functools
import multiprocessing
import os
import shlex
import sys
from concurrent.futures import Executor, ProcessPoolExecutor
from multiprocessing.queues import SimpleQueue
from pathlib import Path

from .harms import LIMITS
from .product import Product
from .recipe import Recipe, read_recipes
from .search import Search
from .trial import play

QUICK_SET = Path(__file__).with_name("quick.txt")
OPEN_SET = Path(__file__).with_name("open.txt")


def take_a_core(cores: "SimpleQueue[int]") -> None:
    """On one core `replay` starts no threads, whose waiting would count as its cost."""
    os.sched_setaffinity(0, [cores.get()])


def pool_of(jobs: int) -> Executor:
    cores: SimpleQueue[int] = multiprocessing.SimpleQueue()
    chosen = sorted(os.sched_getaffinity(0))[-jobs:]
    for core in chosen:
        cores.put(core)
    return ProcessPoolExecutor(len(chosen), initializer=take_a_core, initargs=(cores,))


def search(product: Product, pool: Executor, options: argparse.Namespace) -> int:
    findings = 0
    earlier = [] if options.afresh else read_recipes(QUICK_SET) + read_recipes(OPEN_SET)
    for kind, outcome in Search(product, options.seed, pool, earlier).run(options.trials):
        findings += 1
        print(f"{outcome.recipe}  # {outcome.describe(kind)}", flush=True)
    print(f"{findings} distinct breaches in {options.trials} trials", file=sys.stderr)
    return findings


def check(product: Product, pool: Executor, options: argparse.Namespace) -> int:
    recipes = read_recipes(options.file)
    breaches = 0
    for outcome in pool.map(functools.partial(play, product), recipes):
        if outcome.breaches():
            breaches += 1
            print(f"{outcome.recipe}  # " + "; ".join(map(outcome.describe, outcome.breaches())), flush=True)
    print(f"{breaches} of {len(recipes)} recipes are breaches", file=sys.stderr)
    return breaches


def show(product: Product, pool: Executor, options: argparse.Namespace) -> int:
    recipe = options.recipe
    outcome = pool.submit(play, product, recipe).result()
    for kind in (kind for kind in LIMITS if outcome.severity(kind) > 0.1):
        print("BREACH" if kind in outcome.breaches() else "within", outcome.describe(kind))
    if options.write:
        options.write.mkdir(parents=True, exist_ok=True)
        for body in recipe.world.places.values():
            print(f"{body.name} starts {body.place.real:.1f} m east and {body.place.imag:.1f} m north")
        print(shlex.join(product.write(options.write, recipe.world, recipe.reports())))
    return len(outcome.breaches())


def main() -> int:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--program", default="build/harborline", help="the harborline to attack")
    common.add_argument("--sensor-model", help="passed on to replay")
    common.add_argument("--jobs", type=int, default=8, help="the most cores to use")
    parser = argparse.ArgumentParser(prog="python3 -m bench.adversary", description=__doc__)
    commands = parser.add_subparsers(required=True)
    searching = commands.add_parser("search", parents=[common], help="print each distinct breach as a recipe")
    searching.add_argument("--seed", type=int, default=1, help="of the layouts and of the search")
    searching.add_argument("--trials", type=int, default=2000)
    searching.add_argument("--afresh", action="store_true", help="take no hints from earlier breaches")
    searching.set_defaults(command=search)
    checking = commands.add_parser("check", parents=[common], help="play a file of recipes")
    checking.add_argument("file", type=Path, nargs="?", default=QUICK_SET, help="the quick set, if none")
    checking.set_defaults(command=check)
    showing = commands.add_parser("show", parents=[common], help="play one recipe, and list its harms")
    showing.add_argument("recipe", type=Recipe.parse)
    showing.add_argument("--write", type=Path, metavar="DIR", help="keep the city and the recording")
    showing.set_defaults(command=show)
    options = parser.parse_args()
    with pool_of(options.jobs) as pool:
        return 1 if options.command(Product(options.program, options.sensor_model), pool, options) else 0


if __name__ == "__main__":
    sys.exit(main())
