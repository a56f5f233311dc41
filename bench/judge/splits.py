"""Reads one split of a corpus that build/judge-corpus has written."""
import json
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Array: TypeAlias = NDArray[Any]
Table: TypeAlias = dict[str, Array]


@dataclass
class Head:
    """The ripe runs that one set of trees weighs. Vehicles and lies are numbered across the split."""

    name: str
    names: list[str]
    slopes: list[int]
    features: Array
    labels: Table


@dataclass
class Split:
    folder: Path
    recordings: list[dict[str, Any]]
    vehicles: Table
    lies: Table
    heads: list[Head]

    def honest_hours(self, among: Array | bool = True) -> float:
        driven = self.vehicles["last_s"] - self.vehicles["first_s"]
        return float(driven[among & ~self.vehicles["liar"]].sum() / 3600)


def table_of(rows: list[dict[str, Any]]) -> Table:
    return {key: np.array([row[key] for row in rows]) for key in rows[0]}


def load(corpus: Path, split: str, numbers: Sequence[int]) -> Split:
    columns = json.loads((corpus / "columns.json").read_text())
    label_count = len(columns["labels"])
    recordings = []
    vehicles: list[dict[str, Any]] = []
    lies: list[dict[str, Any]] = []
    parts: list[list[tuple[Array, Table]]] = [[] for _ in columns["heads"]]
    for number, name in enumerate(numbers):
        truth = json.loads((corpus / split / f"{name}.truth.json").read_text())
        rows = np.fromfile(corpus / split / f"{name}.rows", np.float32).reshape(-1, columns["width"])
        labels = dict(zip(columns["labels"], rows.T))
        labels["vehicle"] = labels["vehicle"].astype(int) + len(vehicles)
        labels["lie"] = np.where(labels["lie"] < 0, -1, labels["lie"].astype(int) + len(lies))
        labels["recording"] = np.full(len(rows), number)
        labels["row"] = np.arange(len(rows))
        for head, described in enumerate(columns["heads"]):
            own = labels["head"] == head
            features = rows[own, label_count:label_count + len(described["features"])]
            parts[head].append((features, {key: column[own] for key, column in labels.items()}))
        lies += [lie | {"vehicle": lie["vehicle"] + len(vehicles)} for lie in truth.pop("lies")]
        vehicles += [vehicle | truth["tags"] | {"recording": number} for vehicle in truth.pop("vehicles")]
        recordings.append(truth)
    heads = [
        Head(described["name"], [feature["name"] for feature in described["features"]],
             [feature["slope"] for feature in described["features"]],
             np.concatenate([features for features, _ in own]),
             {key: np.concatenate([labels[key] for _, labels in own]) for key in own[0][1]})
        for described, own in zip(columns["heads"], parts)
    ]
    return Split(corpus / split, recordings, table_of(vehicles), table_of(lies), heads)
