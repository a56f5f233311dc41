"""Fits each head's trees, and sets the bars for a budget of false flags."""
import json
from dataclasses import dataclass
from typing import Any

import numpy as np
import xgboost

from .caution import with_caution
from .scoring import DRIVES_AN_HOUR, LAG_S, ROUNDING_S, STEADY_SHARE
from .splits import Array, Head, Split


@dataclass
class Plan:
    share: float  # Of the budget.
    trees: int
    depth: int = 5
    # A lie's example is the last run that is weighed in time. Each later one counts for this much, and so
    # does each of a lie that is told on and off. More catches more in the end, and fewer in time.
    late: float = 0.01


PLANS = {
    "hidden_truck": Plan(0.32, 200),
    "phantom_person": Plan(0.25, 160),
    "moved": Plan(0.3, 120, late=0.03),
    "hidden": Plan(0.06, 120, late=0.3),
    "phantom": Plan(0.03, 80, depth=4, late=0.1),
    "resized": Plan(0.02, 60, depth=4, late=0.1),
    "reclassified": Plan(0.01, 50, depth=3, late=0.1),
    "velocity": Plan(0.01, 50, depth=3, late=0.1),
}
LAST_MOMENT_WEIGHT = 3
# The lesser misses have little of the budget. It goes first to a car that is hidden in the open.
PLAIN_CAR_WEIGHT = 5
PLAIN_SHARE = 0.95
CAR = 2
# The flat world's sensors see otherwise than those of the other two, which outnumber them four to one.
FLAT_TRUCK_WEIGHT = 1.8
# No lie of the corpus lasts as long as some honest errors. So each that lasts is also taken to have gone on.
LASTING_S = 5
GONE_ON_S = (9, 20)
GONE_ON_WEIGHT = 0.3
# An honest pair that stands in dispute for minutes is one case, however often it is weighed.
OLD_S = 12
OLD_WEIGHT = 0.2
# Bars are set on what trees make of recordings that they were not fitted to.
FOLDS = 3
LEAST_CASES = 3  # Above a bar, so that no one freak sets it.
LEAST_BAR_NATS = 2.4  # For a lie that hardly any honest error is like.
ROUGH_TIMES = 4  # The budget of the other grades, most of which are far poorer.
RECORDINGS_IN_A_ROW = 20  # So many have every generator, and go to one fold.


def last_of_each(keys: Array, among: Array) -> Array:
    """Marks the last row of each key. Rows are in order of time."""
    rows = np.flatnonzero(among)[::-1]
    last = np.zeros_like(among)
    last[rows[np.unique(keys[rows], return_index=True)[1]]] = True
    return last


@dataclass
class Examples:
    features: Array
    is_lie: Array
    weight: Array
    recording: Array


def examples(split: Split, head: Head) -> Examples:
    """The head's rows in order, and then the copies of its lies that have gone on."""
    lie = head.labels["lie"]
    kind = head.name.split("_")[0]
    # What is moved far enough is a phantom in its new place.
    is_lie = (lie >= 0) & np.isin(split.lies["kind"][lie], [kind, "moved"] if kind == "phantom" else [kind])
    steady = is_lie & (split.lies["told_share"][lie] >= STEADY_SHARE)
    deadline_s = split.lies["deadline_s"][lie]
    in_time = steady & (head.labels["time_s"] + LAG_S <= deadline_s + ROUNDING_S)
    late = is_lie & ~in_time & (deadline_s >= 0)
    of_a_lie = LAST_MOMENT_WEIGHT * (last_of_each(lie, in_time) + PLANS[head.name].late * late)
    if head.name == "hidden":
        shown, family = (head.features[:, head.names.index(name)] for name in ("shown_plainly", "family"))
        of_a_lie *= np.where((shown > PLAIN_SHARE) & (family == CAR) & in_time, PLAIN_CAR_WEIGHT, 1)
    if head.name == "hidden_truck":
        flat = (split.vehicles["generator"] == "flatland")[head.labels["vehicle"]]
        of_a_lie *= np.where(flat, FLAT_TRUCK_WEIGHT, 1)
    spans = [head.names.index("age_s"), head.names.index("length_s")]
    honest = np.where(head.features[:, spans[0]] >= OLD_S, OLD_WEIGHT, 1)
    weight = np.where(split.vehicles["liar"][head.labels["vehicle"]], of_a_lie, honest)

    lasting = np.flatnonzero(last_of_each(lie, steady & late & (head.features[:, spans[1]] > LASTING_S)))
    rows = np.r_[np.arange(len(lie)), lasting]
    features = head.features[rows]
    features[len(lie):, spans] = np.random.default_rng(1).uniform(*GONE_ON_S, (len(lasting), 1))
    weight = np.r_[weight, np.full(len(lasting), GONE_ON_WEIGHT)]
    return Examples(features, is_lie[rows], weight, head.labels["recording"][rows])


def boost(head: Head, given: Examples, among: Array, cores: int) -> xgboost.Booster:
    plan, kept = PLANS[head.name], among & (given.weight > 0)
    parameters = {
        "objective": "binary:logistic", "tree_method": "hist", "max_depth": plan.depth,
        "eta": 15 / plan.trees, "subsample": 0.7, "colsample_bytree": 0.4, "min_child_weight": 3,
        "reg_lambda": 10, "max_bin": 64, "monotone_constraints": tuple(head.slopes), "nthread": cores,
        "seed": 1,
    }
    matrix = xgboost.DMatrix(given.features[kept], given.is_lie[kept], weight=given.weight[kept],
                             nthread=cores)
    return xgboost.train(parameters, matrix, plan.trees)


def nats_of(trees: list[Any], head: Head, rows: Array) -> Array:
    """What frozen trees make of some of the head's runs."""
    columns = dict(zip(head.names, np.ascontiguousarray(head.features[rows].T)))
    nats = np.zeros(len(rows))

    def add(tree: Any, among: Array) -> None:
        if not isinstance(tree, list):
            nats[among] += tree
            return
        below = columns[tree[0]][among] < np.float32(tree[1])
        add(tree[2], among[below])
        add(tree[3], among[~below])

    for tree in trees:
        add(tree, np.arange(len(rows)))
    return nats


def fit(split: Split, head: Head, cores: int) -> tuple[list[Any], Array]:
    """The trees, and what those of the other folds make of each run."""
    given = examples(split, head)

    def trees_of(among: Array) -> list[Any]:
        return with_caution(head.name, frozen(boost(head, given, among, cores), head))

    folds = given.recording // RECORDINGS_IN_A_ROW % FOLDS
    nats = np.zeros(len(head.features))
    for fold in np.unique(folds):
        rows = np.flatnonzero(folds[:len(nats)] == fold)
        nats[rows] = nats_of(trees_of(folds != fold), head, rows)
    return trees_of(folds >= 0), nats


def bar_for(split: Split, head: Head, nats: Array, budget: float) -> float:
    """Honest production-grade sensors pass it in the head's share of `budget` of their drives."""
    peaks = np.full(len(split.vehicles["liar"]), -30.0)
    np.maximum.at(peaks, head.labels["vehicle"], nats)

    def passed_in(share: float, among: Array) -> float:
        highest = np.sort(peaks[among & ~split.vehicles["liar"]])[::-1]
        allowed = max(share * DRIVES_AN_HOUR * split.honest_hours(among), LEAST_CASES)
        # New vehicles pass the n-th highest of the old about n times in as many hours.
        return float(np.interp(allowed - 1, np.arange(len(highest)), highest))

    share, usual = budget * PLANS[head.name].share, split.vehicles["grade"] == "production"
    streets = split.vehicles["generator"] != "square"
    return round(max(passed_in(share, usual & streets), passed_in(share * ROUGH_TIMES, ~usual & streets),
                     LEAST_BAR_NATS), 3)


def frozen(booster: xgboost.Booster, head: Head) -> list[Any]:
    """A tree is a leaf's value, or [feature, threshold, the tree below it, the tree from it up]."""
    def subtree(tree: dict[str, Any], node: int) -> Any:
        value = np.float32(tree["split_conditions"][node])
        if tree["left_children"][node] < 0:
            return round(float(value), 4)
        return [head.names[tree["split_indices"][node]], float(str(value)),
                subtree(tree, tree["left_children"][node]), subtree(tree, tree["right_children"][node])]

    saved = json.loads(booster.save_raw("json"))
    return [subtree(tree, 0) for tree in saved["learner"]["gradient_booster"]["model"]["trees"]]


def model_text(about: dict[str, Any], trees: dict[str, list[Any]], bars: dict[str, float]) -> str:
    """JSON, with a tree on each line."""
    def head(name: str) -> str:
        lines = ",\n".join(json.dumps(tree, separators=(",", ":")) for tree in trees[name])
        return f'"{name}": {{"bar_nats": {bars[name]}, "trees": [\n{lines}]}}'

    heads = ",\n".join(map(head, trees))
    return f'{{"about": {json.dumps(about)},\n"heads": {{\n{heads}}}}}\n'
