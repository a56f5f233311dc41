"""No weight is no way out: a vehicle that is never down-weighted may have null trust only for a moment.

That is demanded of every log of `Sketch.replay`. A test says with `@without_weight` where it lasts longer,
whether that is right for an honest vehicle or leaves a liar unflagged.
"""

from collections import Counter, defaultdict

import pytest

# A sender's first report has no weight, and a slow one's stands for a second.
MOST_S = 1.5


def without_weight(vehicles, *causes):
    """The vehicles, named between spaces, may have null trust for any length of time with these causes."""
    return pytest.mark.without_weight(vehicles.split(), causes)


def withheld_in(scenes):
    """For each vehicle that is never down-weighted, its tenths of seconds with only null trust, by cause."""
    causes, weighed, accused = defaultdict(dict), set(), set()
    for scene in scenes:
        tenth = int(10 * scene["t"])
        for entry in scene["vehicles"]:
            if entry["trust"] is None:
                causes[entry["vehicle"]][tenth] = entry.get("cause", "unknown")
            elif entry["trust"] < 0.5:
                accused.add(entry["vehicle"])
            else:
                weighed.add((entry["vehicle"], tenth))
    return {name: Counter(cause for tenth, cause in tenths.items() if (name, tenth) not in weighed)
            for name, tenths in causes.items() if name not in accused}


class Bound:
    """A plug-in that knows what the running test has declared. Outside tests it demands nothing."""

    declared = None

    def pytest_configure(self, config):
        config.addinivalue_line("markers", "without_weight: see weight.py")

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_protocol(self, item):
        marks = [mark.args for mark in item.iter_markers("without_weight")]
        self.declared = {(name, cause) for names, causes in marks for name in names for cause in causes}
        yield
        self.declared = None

    def demand_of(self, scenes):
        if self.declared is None:
            return
        for name, tenths in sorted(withheld_in(scenes).items()):
            left = {why: count / 10 for why, count in tenths.items() if (name, why) not in self.declared}
            if sum(left.values()) > MOST_S:
                pytest.fail(f"{name} is never accused, and has no weight for these seconds: {left}. "
                            "If that is right, say so with weight.without_weight.")


bound = Bound()
