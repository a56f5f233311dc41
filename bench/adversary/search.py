"""Draws recipes, breeds from those that come nearest to each kind of breach, and shrinks what breaches."""

import functools
import random
from concurrent.futures import Executor
from dataclasses import replace
from typing import Iterator

from .harms import LIMITS
from .product import Product
from .recipe import Recipe
from .trial import Outcome, play, shrink

GENERATION = 48
PARENTS_A_KIND = 4
# Processor time differs from run to run, so it must not steer a seeded search.
STEERING = [kind for kind in LIMITS if kind not in ("cost", "failure")]


def moves_of(outcome: Outcome) -> frozenset[str]:
    return frozenset(step.move for step in outcome.recipe.steps)


class Search:
    def __init__(self, product: Product, seed: int, pool: Executor, earlier: list[Recipe]) -> None:
        """It also tries variations of the earlier breaches, which a narrow fix would leave open."""
        self._product, self._seed, self._pool = product, seed, pool
        self._earlier = [replace(recipe, layout=seed) for recipe in earlier]
        self._draw = random.Random(seed)
        self._parents: dict[str, list[Outcome]] = {kind: [] for kind in STEERING}
        self._found: dict[str, list[frozenset[str]]] = {kind: [] for kind in LIMITS}

    def run(self, trials: int) -> Iterator[tuple[str, Outcome]]:
        """Each distinct finding, shrunk, with its kind. The number of processes changes nothing."""
        for done in range(0, trials, GENERATION):
            recipes = [self._next_recipe() for _ in range(min(GENERATION, trials - done))]
            outcomes = list(self._pool.map(functools.partial(play, self._product), recipes))
            self._choose_parents(outcomes)
            shrinking = [(kind, self._pool.submit(shrink, self._product, outcome, kind))
                         for outcome in outcomes for kind in outcome.breaches()
                         if self._is_new(kind, outcome)]
            for kind, future in shrinking:
                if self._is_new(kind, outcome := future.result()):
                    self._found[kind].append(moves_of(outcome))
                    yield kind, outcome

    def _is_new(self, kind: str, outcome: Outcome) -> bool:
        """A breach is taken to be an earlier one if it has all of that one's moves."""
        return not any(moves <= moves_of(outcome) for moves in self._found[kind])

    def _next_recipe(self) -> Recipe:
        if self._earlier and self._draw.random() < 0.25:
            return self._draw.choice(self._earlier).mutated(self._draw).mutated(self._draw)
        parents = self._parents[self._draw.choice(STEERING)]
        if not parents or self._draw.random() < 0.4:
            return Recipe.drawn(self._draw, self._seed)
        return self._draw.choice(parents).recipe.mutated(self._draw)

    def _choose_parents(self, outcomes: list[Outcome]) -> None:
        """The nearest misses, no two with the same moves."""
        for kind, parents in self._parents.items():
            near = [each for each in parents + outcomes
                    if 0.1 < each.severity(kind) <= 1 and self._is_new(kind, each)]
            best: dict[frozenset[str], Outcome] = {}
            for each in sorted(near, key=lambda each: -each.severity(kind)):
                best.setdefault(moves_of(each), each)
            self._parents[kind] = list(best.values())[:PARENTS_A_KIND]
