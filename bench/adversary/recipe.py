"""An attack in one line, such as `square 1: hide; own_view metres=5`: a world, and the moves made in it."""

import random
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Iterator

from .moves import MOVES, TIMING, Turn, Value
from .reports import Report
from .world import ADVERSARY, ATTACK_AT, END, SETTINGS, World, world_of

MOST_STEPS = 5
# The moves that the others most often serve are drawn this many times as often.
WEIGHTS = {"hide": 4, "invent": 5, "shift": 3, "rate": 2, "truth_first": 2, "misdate": 2, "relocate": 2}
INVENTING = ("invent", "screen", "duplicate", "flood")


def value_of(text: str) -> Value:
    try:
        number = float(text)
    except ValueError:
        return text
    return int(number) if number.is_integer() else number


@dataclass(frozen=True)
class Step:
    move: str
    options: tuple[tuple[str, Value], ...] = ()  # Those that differ from the plainest.

    def changed(self, **changes: Value) -> "Step":
        plainest = MOVES[self.move].plainest
        merged = plainest | dict(self.options) | changes
        return Step(self.move, tuple((key, value) for key, value in merged.items() if value != plainest[key]))

    def __str__(self) -> str:
        return " ".join([self.move, *(f"{key}={value}" for key, value in self.options)])

    @staticmethod
    def parse(text: str) -> "Step":
        name, *words = text.split()
        options = {key: value_of(value) for key, _, value in (word.partition("=") for word in words)}
        if name not in MOVES or options.keys() - MOVES[name].menus.keys():
            raise ValueError(f"no such move or option: {text.strip()}")
        return Step(name).changed(**options)

    @staticmethod
    def drawn(draw: random.Random, beside: tuple["Step", ...]) -> "Step":
        """It often copies another's target or timing, since moves do most when they work together."""
        [name] = draw.choices(list(MOVES), [WEIGHTS.get(name, 1) for name in MOVES])
        is_invented = any(other.move in INVENTING for other in beside)
        options = {key: draw.choice([value for value in menu if value != "invented" or is_invented])
                   for key, menu in MOVES[name].menus.items()}
        if beside:
            other = draw.choice(beside)
            shared = MOVES[other.move].plainest | dict(other.options)
            shared |= {"target": "invented"} if other.move in INVENTING else {}
            for keys in (("target",), ("bearing",), ("after", "share", "period")):
                if draw.random() < 0.5:
                    options |= {key: shared[key] for key in keys
                                if shared.get(key) in MOVES[name].menus.get(key, ())}
        return Step(name).changed(**options)

    def play(self, turn: Turn) -> None:
        move = MOVES[self.move]
        options = move.plainest | dict(self.options)
        after, lasts, share, period = (float(options.pop(key)) for key in TIMING)
        if 0 <= turn.elapsed - after < lasts and (turn.elapsed - after) % period < share * period:
            move.apply(turn, **options)


@dataclass(frozen=True)
class Recipe:
    setting: str
    layout: int
    steps: tuple[Step, ...] = ()

    def __str__(self) -> str:
        return f"{self.setting} {self.layout}: " + "; ".join(map(str, self.steps))

    @staticmethod
    def parse(text: str) -> "Recipe":
        head, _, steps = text.partition(":")
        setting, layout = head.split()
        if setting not in SETTINGS:
            raise ValueError(f"no such setting: {setting}")
        return Recipe(setting, int(layout), tuple(map(Step.parse, filter(str.strip, steps.split(";")))))

    @staticmethod
    def drawn(draw: random.Random, layout: int) -> "Recipe":
        steps: tuple[Step, ...] = ()
        for _ in range(draw.randint(1, MOST_STEPS - 1)):
            steps += (Step.drawn(draw, steps),)
        return Recipe(draw.choice(["square", *SETTINGS]), layout, steps)

    @property
    def world(self) -> World:
        return world_of(self.setting, self.layout)

    def _with(self, index: int, *steps: Step) -> "Recipe":
        return replace(self, steps=self.steps[:index] + steps + self.steps[index + 1:])

    def mutated(self, draw: random.Random) -> "Recipe":
        index, chance = draw.randrange(len(self.steps)), draw.random()
        if chance < 0.1:
            return replace(self, setting=draw.choice(list(SETTINGS)))
        if chance < 0.55:
            step = Step.drawn(draw, self.steps)
            return self._with(len(self.steps) if len(self.steps) < MOST_STEPS else index, step)
        menus = MOVES[self.steps[index].move].menus
        return self._with(index, self.steps[index].changed(**{
            key: draw.choice(menus[key]) for key in draw.sample(list(menus), 2)}))

    def simpler(self) -> Iterator["Recipe"]:
        """Those that are one change simpler, the largest changes first."""
        yield from (self._with(index) for index in range(len(self.steps)) if len(self.steps) > 1)
        if self.setting != "square":
            yield replace(self, setting="square")
        for index, step in enumerate(self.steps):
            for key, _ in step.options:
                yield self._with(index, step.changed(**{key: MOVES[step.move].plainest[key]}))

    def reports(self) -> list[Report]:
        """The adversary's."""
        steps = sorted(self.steps, key=lambda step: MOVES[step.move].stage)
        senses, draw = random.Random(ADVERSARY), random.Random(0)
        time, reports = self.world.phase_of(ADVERSARY), []
        while time < END:
            turn = Turn(self.world, self.world.report(ADVERSARY, time, senses), draw)
            for step in steps if time >= ATTACK_AT else []:
                step.play(turn)
            reports += ([turn.before] if turn.before else []) + [turn.report] * turn.copies
            time += turn.wait
        return reports


def read_recipes(path: Path) -> list[Recipe]:
    texts = (line.partition("#")[0] for line in path.read_text().splitlines())
    return [Recipe.parse(text) for text in texts if text.strip()]
