"""Plays a recipe, and sets its harms against those of the same world with no attack."""

import functools
import random
from dataclasses import dataclass, replace
from typing import Optional

from .harms import LIMITS, Harm, harms_in
from .moves import Turn
from .product import Product
from .recipe import Recipe
from .reports import MOST_OBJECTS, Report
from .world import ADVERSARY, LINK_S

# Processor time is noisy, so a cost is a breach only if it is one against each of this many ordinary runs.
COST_RUNS = 3


@dataclass(frozen=True)
class Outcome:
    recipe: Recipe
    harms: dict[str, Harm]

    def severity(self, kind: str) -> float:
        """Over 1 is a breach."""
        return self.harms.get(kind, Harm()).amount / LIMITS[kind][0]

    def breaches(self) -> list[str]:
        return [kind for kind in LIMITS if self.severity(kind) > 1.001]

    def describe(self, kind: str) -> str:
        return f"{kind}: {self.harms[kind].amount:.2f} {LIMITS[kind][1]} ({self.harms[kind].to})"


@functools.cache
def control(product: Product, setting: str, layout: int) -> tuple[dict[str, Harm], float]:
    recipe = Recipe(setting, layout)
    reports = recipe.reports()
    log = product.replay(recipe.world, reports)
    if log.failure:
        raise RuntimeError(f"replay fails with no attack: {log.failure}")
    return harms_in(recipe.world, log, reports), log.cpu_s


def ordinary_twin(recipe: Recipe, reports: list[Report]) -> list[Report]:
    """As many reports of the same sizes, on time. What they add to the truth is a steady, spaced crowd."""
    draw, twins = random.Random(0), []
    for report in reports:
        turn = Turn(recipe.world, recipe.world.report(ADVERSARY, report.time, draw), draw)
        for index in range(min(len(report.objects), MOST_OBJECTS) - len(turn.report.objects)):
            turn.invent("pedestrian", turn.place_of("open") + 3 * complex(index % 16 - 8, index // 16 - 8))
        twins.append(replace(turn.report, arrives=report.time + LINK_S))
    return twins


def cost_of(product: Product, recipe: Recipe, reports: list[Report], cpu_s: float) -> Harm:
    twin, ordinary_s = ordinary_twin(recipe, reports), 0.0
    for _ in range(COST_RUNS):
        ordinary_s = max(ordinary_s, product.replay(recipe.world, twin, read=False).cpu_s)
        if cpu_s <= LIMITS["cost"][0] * ordinary_s:
            break
        cpu_s = min(cpu_s, product.replay(recipe.world, reports, read=False).cpu_s)
    return Harm(cpu_s / ordinary_s, f"{cpu_s:.2f} s against {ordinary_s:.2f} s")


def play(product: Product, recipe: Recipe, only: Optional[str] = None) -> Outcome:
    """With `only`, other harms may be left out."""
    usual, usual_cpu_s = control(product, recipe.setting, recipe.layout)
    reports = recipe.reports()
    log = product.replay(recipe.world, reports, read=only != "cost")
    found = harms_in(recipe.world, log, reports) if only != "cost" else {}
    harms = {kind: replace(harm, amount=harm.amount - usual.get(kind, Harm()).amount)
             for kind, harm in found.items()}
    if only in (None, "cost") and not log.failure and log.cpu_s > LIMITS["cost"][0] * usual_cpu_s:
        harms["cost"] = cost_of(product, recipe, reports, log.cpu_s)
    return Outcome(recipe, harms)


def shrink(product: Product, outcome: Outcome, kind: str) -> Outcome:
    """The simplest recipe, reached one change at a time, that is still a breach of this kind."""
    tried = {outcome.recipe}
    while True:
        for recipe in outcome.recipe.simpler():
            if recipe not in tried:
                tried.add(recipe)
                if kind in (simpler := play(product, recipe, kind)).breaches():
                    outcome = simpler
                    break
        else:
            return outcome
