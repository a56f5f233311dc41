"""Checks, on the platoons, of what must carry over from one leader or region to the next.

Each yields a line for each breach, and counts in `looked` the cases that it could judge.
"""

import random
from bisect import bisect
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

from platoons import Platoons
from promises import (
    DEPOSED_WITHIN_S, DOWN_WEIGHTED, FEED_HOLE_S, OWED_AFTER_S, SHOWN_WITHIN_M,
    Lie, Record, due, grouped, has_answered,
)

# An answered report is owed to the scenes until this long after it was sent.
OWED_UNTIL_S = 0.25
TRACER_SHARE = 0.1
# A frame's number is its leader's epoch, and then this many bits.
COUNTER_BITS = 28
INHERITED_WITHIN_S = 2
MOST_RISE_PER_S = 0.3
# A handover marks scenes for 250 ms, and a scene comes every 100 ms.
MARKED_S = 0.35


class WithTracers(Platoons):
    """Now and then a report has a tracer: a motorcycle, well off the road, that no other report has."""

    def __init__(self, folder: Path, seconds: int, **options: float) -> None:
        self._draw = random.Random(2)
        super().__init__(folder, seconds, **options)

    def _driver(self, platoon: int, role: str, second: float) -> dict:
        report = super()._driver(platoon, role, second)
        if self._draw.random() < TRACER_SHARE:
            east, north = self._draw.uniform(-50, 50), self._draw.choice([-1, 1]) * self._draw.uniform(40, 50)
            tracer = {"class": "motorcycle", "east": east, "north": north, "v_east": 0, "v_north": 0}
            report["objects"].append(tracer)
        return report


def epoch(scene: dict) -> int:
    return scene["frame"] >> COUNTER_BITS


def without_marks_of_returns(record: Record) -> list[dict]:
    """Seconds after a takeover, the region is handed back, once. That may mark it and its neighbours."""
    returns = []
    for scenes in grouped(record.scenes, lambda scene: scene["segment"]).values():
        changes = [scene["t"] for last, scene in pairwise(scenes) if epoch(scene) != epoch(last)]
        calm = [time for time in changes if time > record.healed - MARKED_S and time not in record.stalls]
        returns += calm[:1]
    return [
        scene
        for scene in record.scenes
        if not (scene.get("truncated") and any(-0.1 < scene["t"] - time < MARKED_S for time in returns))
    ]


def no_tracer_is_dropped(record: Record, looked: Counter) -> Iterator[str]:
    """Unlike `no_object_is_dropped`, it holds though the scene has never heard of the vehicle."""
    answers = {(one["vehicle"], round(one["t"] * 1e4)): one for one in record.deliveries}
    by_segment = grouped(record.scenes, lambda scene: scene["segment"])
    times = {segment: [scene["t"] for scene in scenes] for segment, scenes in by_segment.items()}
    for report in record.reports:
        item, answer = report["objects"][-1], answers[report["vehicle"], round(report["t"] * 1e4)]
        if item["class"] != "motorcycle" or answer["latency_ms"] is None:
            continue
        place = record.place(report) + complex(item["east"], item["north"])
        segment, sent = record.segment_of(place), due(answer)
        first, last = (bisect(times.get(segment, []), sent + wait) for wait in (0, OWED_UNTIL_S))
        scenes = by_segment[segment][first:last]
        # The mark excuses only what was reported to someone else.
        if not scenes or (scenes[-1].get("truncated") and not has_answered(scenes[-1], answer)):
            continue
        steps = pairwise([sent, *(scene["t"] for scene in scenes)])
        owed_from = sent + answer["latency_ms"] / 1000 + OWED_AFTER_S
        if scenes[-1]["t"] < owed_from or any(later - earlier > FEED_HOLE_S for earlier, later in steps):
            continue
        looked["tracers at home" if answer["segment"] == segment else "tracers next door"] += 1
        shown = (record.place(one) for scene in scenes if epoch(scene) == epoch(scenes[-1])
                 for one in scene["objects"])
        if not any(abs(other - place) < SHOWN_WITHIN_M for other in shown):
            yield f"{segment} at {scenes[-1]['t']} lacks the tracer of {answer}"


def every_belief_is_inherited(record: Record, looked: Counter) -> Iterator[str]:
    """Of any class, for or against, and over outages as well as quick takeovers.

    A leader that is trusted for no longer than its first lease may have saved no round, so it ends no outage.
    """
    trusted = (scene for scene in record.scenes if not scene["degraded"])
    for scenes in grouped(trusted, lambda scene: scene["segment"]).values():
        took_over = {epoch(scene): scene["t"] for scene in reversed(scenes)}
        saved = scenes[0]["t"]
        for last, scene in pairwise(scenes):
            outage = scene["t"] - last["t"]
            if last["t"] - took_over[epoch(last)] > DEPOSED_WITHIN_S:
                saved = last["t"]
            if epoch(scene) <= epoch(last) or scene["t"] - saved > INHERITED_WITHIN_S:
                continue
            seen = [(record.place(one), one) for one in scene["objects"] if one["age"] < 0.15]
            for item in last["objects"]:
                if item["status"] == "unverified" or 0.1 < item["existence"] < 0.9 or item["age"] > 0.15:
                    continue
                place = record.place(item) + complex(item["v_east"], item["v_north"]) * outage
                heirs = [one for at, one in seen if abs(at - place) < 2 and one["class"] == item["class"]]
                looked[f"{item['status']} beliefs"] += bool(heirs)
                if heirs and all(abs(one["existence"] - item["existence"]) > 0.35 for one in heirs):
                    yield f"{scene['segment']} at {scene['t']}, {outage:.2f} s on, has {heirs} for {item}"


def trust_rises_only_as_it_is_earned(record: Record, lies: list[Lie], looked: Counter) -> Iterator[str]:
    """Never faster than its limit, and never back to a newcomer's while a steady lie goes on."""
    for vehicle, stamps in record.stamps().items():
        first_seen = {stamp["version"]: stamp for stamp in reversed(stamps)}
        history = [first_seen[version] for version in sorted(first_seen)]
        for earlier, later in pairwise(history):
            # A stamp may be first seen some rounds after it was earned.
            if later["trust"] - earlier["trust"] > MOST_RISE_PER_S * (abs(later["t"] - earlier["t"]) + 0.3):
                yield f"{later} follows {earlier}"
        for lie in (lie for lie in lies if lie.vehicle == vehicle):
            lowest = 1
            for stamp in (stamp for stamp in history if lie.begins < stamp["t"] < lie.ends):
                looked["stamps of liars under suspicion"] += DOWN_WEIGHTED <= lowest < 0.8
                if lowest < 0.8 and stamp["trust"] > lowest + 0.05:
                    yield f"{stamp} follows a trust of {lowest}, and the lie has gone on"
                lowest = min(lowest, stamp["trust"])


def assert_continuous(record: Record, lies: list[Lie]) -> Counter:
    looked: Counter = Counter()
    found = {
        "tracers": list(no_tracer_is_dropped(record, looked)),
        "beliefs": list(every_belief_is_inherited(record, looked)),
        "trust": list(trust_rises_only_as_it_is_earned(record, lies, looked)),
    }
    print(dict(looked))
    assert not any(found.values()), "\n".join(
        f"{name} ({len(lines)}): {lines[:3]}" for name, lines in found.items() if lines
    )
    return looked
