"""What is added to each head's fitted trees, so that traffic which they have never met is safe."""
import json
from pathlib import Path
from typing import Any

# These were fitted apart, to other recordings and to the cues alone. Each set of trees trusts some views that
# the other doubts, so their mean accuses fewer of unknown sensors.
# journal/bars-by-the-judges-count.md has the figures.
SECOND_OPINION = Path(__file__).with_name("truck_trees.json")
UNLISTED_NATS = 1.2  # Onto those. They were shown few liars that hide a truck from its first sight.

# A dim make misses this share of far people and riders. Its errors look just like lies, and only end sooner.
DIM_SHARE = 0.35
# If it also misses this share of near vehicles, all its runs wait. Otherwise only those about far trucks do.
FLICKER_SHARE = 0.007
FAR_M = 18
WAIT_S = 5.5
WAITING_NATS = -9
WAITED_NATS = -1.2

# The bar of the lesser misses is set for cars too, and would let most who hide a person go for good.
LONG_HIDDEN_PERSON = ["family", 0.5, ["length_s", 4, 0, 1.2], 0]


def halved(tree: Any) -> Any:
    return [*tree[:2], halved(tree[2]), halved(tree[3])] if isinstance(tree, list) else round(tree / 2, 4)


def with_caution(head: str, trees: list[Any]) -> list[Any]:
    wait = ["length_s", WAIT_S, WAITING_NATS, WAITED_NATS]
    steady: Any = 0
    if head == "hidden":
        trees = [*trees, LONG_HIDDEN_PERSON]
    if head == "hidden_truck":
        second = [*json.loads(SECOND_OPINION.read_text()), ["sudden", 0.5, UNLISTED_NATS, 0]]
        trees = [halved(tree) for tree in trees + second]
        steady = ["distance_m", FAR_M, 0, wait]
    return [*trees, ["make_miss_far_small", DIM_SHARE, 0, ["make_miss_open", FLICKER_SHARE, steady, wait]]]
