"""Sorts the tests by what they ask of the machine, and orders them so that a parallel run ends soon.

A test's kind follows from the names that its code, its fixtures and their helpers use.
- `offline` tests only run commands on files. They have no deadline, so they may run at any priority.
- `timed` tests count fresh scenes or measure gaps, or share a worker with one that does. CI gives them the
  machine to themselves.
"""

import inspect
from collections import Counter
from functools import cache, partial
from pathlib import Path

import pytest

HERE = str(Path(__file__).parent)
LIVE_NAMES = {"Cluster", "Popen", "eventually", "monotonic", "sleep", "socket", "Thread", "up", "node"}
TIMED_NAMES = {"is_fresh", "longest_gap", "latency_ms", "starve"}
# The tests of a file go to one worker, since they may share a cluster. These files are too long for that.
SPREAD = {f"test_{name}" for name in ("continuity", "faults", "fronts", "lone_members", "partitions")}
# These files have offline tests that take tens of seconds.
LONG = {f"test_{name}" for name in ("diagnose", "inputs_kept", "install", "open_crowds", "open_rates")}


def names_in(code):
    nested = [names_in(one) for one in code.co_consts if inspect.iscode(one)]
    return set(code.co_names).union(*nested, (one for one in code.co_consts if isinstance(one, str)))


def parts_of(thing):
    """What using it may call, and the names that it uses."""
    if isinstance(thing, (list, tuple)):
        return thing, set()
    if isinstance(thing, dict):
        return thing.values(), set()
    if isinstance(thing, partial):
        return [thing.func], set()
    if inspect.isclass(thing):
        is_ours = str(getattr(inspect.getmodule(thing), "__file__", "")).startswith(HERE)
        return [*thing.__bases__, *vars(thing).values()] if is_ours else [], {thing.__name__}
    function = inspect.unwrap(thing)
    if not inspect.isfunction(function) or not function.__code__.co_filename.startswith(HERE):
        return [], set()
    names = names_in(function.__code__)
    found = [function.__globals__[name] for name in names & function.__globals__.keys()]
    found += [vars(one)[name] for one in found if inspect.ismodule(one) for name in names & vars(one).keys()]
    return found, names


def names_reached_from(*things):
    names, seen, left = set(), set(), list(things)
    while left:
        if id(thing := left.pop()) not in seen:
            seen.add(id(thing))
            parts, used = parts_of(thing)
            left += parts
            names |= used
    return names & (LIVE_NAMES | TIMED_NAMES)


def group_of(item):
    """Tests of one release's frozen clusters share their ports."""
    if version := parameters_of(item).get("version"):
        return f"frozen-{version}"
    return None if item.path.stem in SPREAD else item.path.stem


def parameters_of(item):
    return item.callspec.params if hasattr(item, "callspec") else {}


class Schedule:
    """A plug-in that marks the tests, groups them for workers, and starts the largest groups first."""

    def pytest_configure(self, config):
        config.addinivalue_line("markers", "offline: starts no node, and has no deadline")
        config.addinivalue_line("markers", "timed: counts fresh scenes or measures gaps")

    @pytest.hookimpl(tryfirst=True)
    def pytest_collection_modifyitems(self, items):
        reached_from, groups, timed = cache(names_reached_from), {}, set()
        for item in items:
            fixtures = [each[-1] for each in item._fixtureinfo.name2fixturedefs.values()]
            names = reached_from(item.function, *(fixture.func for fixture in fixtures))
            names = names | names_reached_from(parameters_of(item))
            if not names & LIVE_NAMES:
                item.add_marker("offline")
                if any(fixture.scope == "module" for fixture in fixtures):
                    item.add_marker(pytest.mark.xdist_group(item.path.stem))
                continue
            if group := group_of(item):
                item.add_marker(pytest.mark.xdist_group(group))
            groups[item] = group or item.nodeid
            if names & TIMED_NAMES:
                timed.add(groups[item])

        for item, group in groups.items():
            if group in timed:
                item.add_marker("timed")
        sizes = Counter(groups.values())
        items.sort(key=lambda item: -sizes[groups[item]] if item in groups else item.path.stem not in LONG)
