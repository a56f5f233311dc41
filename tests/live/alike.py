"""Shows that two streets send the same reports, so that no judge can be right about both."""

import json
from dataclasses import replace

import pytest
from sketch import Vehicle


def as_sent(reports):
    """To a millimetre, with each list in order."""

    def rounded(record):
        numbers = {key: value for key, value in record.items() if isinstance(value, float)}
        digits = {"lat": 8, "lon": 8}
        return record | {key: round(value, digits.get(key, 3)) + 0.0 for key, value in numbers.items()}

    reports = json.loads(json.dumps(reports), object_hook=rounded)
    return [one | {"objects": sorted(sorted(each.items()) for each in one["objects"])} for one in reports]


def recorded(*decks):
    """The reports of streets that can't see each other, without their noise, and all sent in step."""
    reports = [report for deck in decks for report in replace(deck, noise_m=0, stagger_s=0).reports()]
    return sorted(as_sent(reports), key=lambda report: (report["vehicle"], report["t"]))


def demand_alike(plot, *decks):
    """The decks send what the plot does, and it would send something else if nobody in it lied.

    Neither is ever an expected failure.
    """
    if recorded(*decks) != recorded(plot):
        pytest.fail("the two streets can be told apart")
    truthful = [replace(one, tells=Vehicle.tells) for one in plot.vehicles]
    if recorded(replace(plot, vehicles=truthful)) == recorded(plot):
        pytest.fail("nobody in the second street says anything false")


def replay_alike(folder, honest, plot):
    """The log of the honest street."""
    demand_alike(plot, honest)
    return honest.replay(folder)


def of_make(make, *vehicles):
    return [replace(one, fields=one.fields | {"make": make}) for one in vehicles]


def lacking(*things, when=lambda second: True):
    return lambda second, seen: [one for one in seen if one not in things or not when(second)]


def adding(thing, when=lambda second: True):
    return lambda second, seen: seen + [thing] * when(second)
