"""Checks what vehicles sent and got back against each promise.

It knows only the file formats, and shares nothing with `harborline check`, so that one's blind spots are not
the other's. Each check yields a line for each breach.
"""

import cmath
import json
import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from itertools import accumulate, pairwise
from typing import NamedTuple

from rig import read_log
from stalls import Stalls

DEADLINE_MS = 150
OLD_WEIGHT_S = 0.3
CATCH_S = 3
DOWN_WEIGHTED = 0.5
DOUBTS = {"lost_position", "blinded", "in_doubt"}
MOST_DOUBTED = 0.01
FLAGGED_TRUST = 0.25
# A leader's scenes are degraded 250 ms after its last commit, which came before its successor's first.
DEPOSED_WITHIN_S = 0.25
DATED_WITHIN_S = 0.05
# A stamp takes a round to commit, a report to reach a neighbour, and the neighbour's round, and then lapses.
OLD_VERSION_S = 1
SHOWN_WITHIN_S, SHOWN_WITHIN_M = 0.3, 4
# Any sooner, a scene may list the vehicle only for an earlier report.
STILL_LISTED_S = 0.2
REPORTS_SAMPLED = 500
OWED_AFTER_S, OWED_WITHIN_M = 0.1, 3.6
# The feed has a scene every 100 ms. With a longer hole, the one that showed an object may be missing.
FEED_HOLE_S = 0.15
# A scene has all within 50 m of its line. An object may be shown off its place, and moves on.
SURELY_COVERED_M = 42
# Only a crowd has more sightings than this, and then some of its reports are passed over.
SIGHTINGS_CHECKED = 150_000
# A sighting counts for at most this long, which takes the longest outage that beliefs survive.
VOTE_LASTS_S = 2.9
# One process cuts all the frames whose numbers agree above this many bits.
BLOCK_BITS = 22


class Lie(NamedTuple):
    vehicle: str
    begins: float
    ends: float
    # For a phantom: the vehicles, the liar apart, that have a clear view of its place at a given time.
    onlookers: Callable[[float], set] | None = None

    def witnesses(self, weighted, liars, time):
        return weighted & self.onlookers(time) if self.onlookers else weighted - liars


def grouped(records, key):
    groups = defaultdict(list)
    for record in records:
        groups[key(record)].append(record)
    return groups


def due(record: dict) -> float:
    """A record's time. A delivery's is when its report was to leave, whatever the vehicle's clock said."""
    return float(record["t"] + record.get("delay_ms", 0) / 1000)


def is_fresh(delivery):
    return delivery["latency_ms"] is not None and not delivery["stale"] and not delivery["degraded"]


class Record:
    """One run: the map, the reports sent and the log.

    From `healed` on, only the machine's `stalls` excuse any delay. Shares are taken up to `ends`, so that
    spare traffic does not dilute them.
    """

    def __init__(self, city, reports, log):
        self.healed, self.ends, self.stalls = 0, math.inf, Stalls()
        features = json.loads(city.read_text())["features"]
        lines = [feature for feature in features if feature["geometry"]["type"] == "LineString"]
        self._lon, self._lat = lines[0]["geometry"]["coordinates"][0]
        self.pieces = [
            (line["properties"]["id"], *(self.place({"lon": lon, "lat": lat}) for lon, lat in ends))
            for line in lines
            for ends in zip(line["geometry"]["coordinates"], line["geometry"]["coordinates"][1:])
        ]
        self.reports = [json.loads(line) for line in reports.read_text().splitlines()]
        self.group = {
            report["vehicle"]: report.get("group", report["vehicle"]) for report in self.reports[::-1]
        }
        records = read_log(log)
        self.scenes, self.flags, self.deliveries = (
            sorted(records[kind], key=due) for kind in ("scene", "flag", "delivery")
        )

    def place(self, record):
        """East and north in metres, as a complex number."""
        east = (record["lon"] - self._lon) * 111_560 * math.cos(math.radians(self._lat))
        return complex(east, (record["lat"] - self._lat) * 111_296)

    def distances(self, place):
        """To each piece of road, with its segment."""
        for segment, first, last in self.pieces:
            along = min(1, max(0, ((place - first) / (last - first)).real))
            yield abs(place - first - along * (last - first)), segment

    def segment_of(self, place):
        return min(self.distances(place), key=lambda pair: pair[0])[1]

    def settled(self):
        """Each report that has a delivery, with it."""
        deliveries = {(one["vehicle"], round(one["t"] * 1e4)): one for one in self.deliveries}
        pairs = ((one, deliveries.get((one["vehicle"], round(one["t"] * 1e4)))) for one in self.reports)
        return [(report, delivery) for report, delivery in pairs if delivery]

    def sightings(self, report):
        sender = self.place(report)
        return [sender + complex(item["east"], item["north"]) for item in report["objects"]]

    def stamps(self):
        """For each vehicle, in time order, its entries in the scenes that gave it a trust."""
        entries = (
            entry | {key: scene[key] for key in ("t", "segment", "frame")}
            for scene in self.scenes
            for entry in scene["vehicles"]
            if entry["trust"] is not None
        )
        return grouped(entries, lambda entry: entry["vehicle"])

    def down_weighted(self):
        return {
            name for name, all in self.stamps().items() if any(one["trust"] < DOWN_WEIGHTED for one in all)
        }

    def longest_gap(self):
        """In seconds, between the fresh scenes of any one vehicle, apart from the machine's stalls."""
        gaps = []
        for deliveries in grouped(self.deliveries, lambda delivery: delivery["vehicle"]).values():
            times = [one["t"] + one["latency_ms"] / 1000 for one in deliveries if is_fresh(one)]
            times = [deliveries[0]["t"], *times, deliveries[-1]["t"]]
            gaps += [last - first - self.stalls.within(first, last) for first, last in pairwise(times)]
        return max(gaps)


def every_report_is_accounted_for(record):
    sent, settled = (
        Counter((one["vehicle"], round(one["t"] * 1e4)) for one in all)
        for all in (record.reports, record.deliveries)
    )
    yield from (
        f"{report} has {settled[report]} deliveries" for report in (sent - settled) + (settled - sent)
    )


def frames_rise_for_each_vehicle(record):
    highest = {}
    for delivery in record.deliveries:
        if delivery["latency_ms"] is not None:
            key = delivery["vehicle"], delivery["segment"]
            if not highest.get(key, 0) <= delivery["frame"] < 2**53:
                yield f"{delivery} came after frame {highest.get(key)}"
            highest[key] = delivery["frame"]


def frames_rise_in_each_segment(record):
    for scenes in grouped(record.scenes, lambda scene: scene["segment"]).values():
        for earlier, later in zip(scenes, scenes[1:]):
            if later["frame"] < earlier["frame"]:
                yield f"{later['segment']} has {later['frame']:x} after {earlier['frame']:x} at {later['t']}"


def no_deposed_leader_is_trusted(record: Record) -> Iterator[str]:
    """Across vehicles, since the log keeps none of a leader's scenes that follow its successor's."""
    for answers in grouped(filter(is_fresh, record.deliveries), lambda one: one["segment"]).values():
        received = sorted((due(one) + one["latency_ms"] / 1000, one["frame"]) for one in answers)
        times = [time for time, _ in received]
        highest = [0, *accumulate((frame for _, frame in received), max)]
        for one in answers:
            if one["frame"] < (known := highest[bisect(times, due(one) - DEPOSED_WITHIN_S)]):
                yield f"{one} is trusted long after frame {known}"


def answers_on_the_feed(record: Record) -> Iterator[tuple[dict, dict]]:
    """Each delivery whose frame the log also has, with that scene."""
    scenes = {(scene["segment"], scene["frame"]): scene for scene in record.scenes}
    for one in record.deliveries:
        if scene := scenes.get((one.get("segment"), one.get("frame"))):
            yield one, scene


def one_number_names_one_scene(record):
    answered = [delivery for delivery in record.deliveries if delivery["latency_ms"] is not None]
    for records, content in ((answered, lambda one: (one["digest"], one["degraded"])), (record.scenes, dict)):
        for key, copies in grouped(records, lambda one: (one["segment"], one["frame"])).items():
            if any(content(copy) != content(copies[0]) for copy in copies[1:]):
                yield f"{key} names two scenes"
    for one, scene in answers_on_the_feed(record):
        if scene["degraded"] and not one["degraded"]:
            yield f"{one} is degraded on the feed"


def a_dossier_has_one_history(record):
    """It is not forked or reset, and its flags only gather."""
    for vehicle, stamps in record.stamps().items():
        history = sorted({(stamp["version"], stamp["flags"], stamp["trust"]) for stamp in stamps})
        for earlier, later in zip(history, history[1:]):
            if later[0] == earlier[0] or later[1] < earlier[1]:
                yield f"{vehicle} has (version, flags, trust) {earlier} and {later}"
        yield from (
            f"{vehicle} is flagged yet trusted: {one}"
            for one in history
            if one[1] and one[2] > FLAGGED_TRUST
        )


def a_held_flag_stays_held(record: Record) -> Iterator[str]:
    for stamps in record.stamps().values():
        first = min((stamp["version"] for stamp in stamps if stamp.get("held")), default=math.inf)
        yield from (
            f"{stamp} was held at version {first}"
            for stamp in stamps
            if stamp["version"] > first and not stamp.get("held")
        )


def versions_never_fall(record):
    for stamps in record.stamps().values():
        times = [stamp["t"] for stamp in stamps]
        highest = [0, *accumulate((stamp["version"] for stamp in stamps), max)]
        for stamp in stamps:
            if stamp["version"] < (known := highest[bisect(times, stamp["t"] - OLD_VERSION_S)]):
                yield f"{stamp} is used long after version {known}"
        in_frame_order = sorted(stamps, key=lambda stamp: (stamp["segment"], stamp["frame"]))
        for earlier, later in zip(in_frame_order, in_frame_order[1:]):
            if later["segment"] == earlier["segment"] and later["version"] < earlier["version"]:
                yield f"{later} follows {earlier}"


def no_old_weight_after_a_flag(record):
    stamps = record.stamps()
    for flag in record.flags:
        for stamp in stamps[flag["vehicle"]]:
            if stamp["t"] > flag["t"] + OLD_WEIGHT_S and (
                stamp["trust"] >= DOWN_WEIGHTED or not stamp["flags"]
            ):
                yield f"{stamp} comes {stamp['t'] - flag['t']:.3f} s after {flag['id']}"


def beliefs_survive(record):
    """A truck in view, believed in for half a second, is not back at the prior in the next scene."""

    def trucks(scene, least):
        return [
            record.place(item)
            for item in scene["objects"]
            if item["class"] == "truck" and item["existence"] > least and item["age"] < 0.15
        ]

    def beside(truck, scene):
        return [
            item
            for item in scene["objects"]
            if item["class"] == "truck" and abs(record.place(item) - truck) < 15
        ]

    def is_seen_next(truck, own, following):
        """Whether its own track takes the next sightings, no later than a weak one beside it does."""
        for scene in following:
            seen = [item for item in beside(truck, scene) if item["age"] < 0.15]
            if any(item["id"] in own and item["existence"] > 0.6 for item in seen):
                return True
            if any(item["existence"] <= 0.6 for item in seen):
                break
        return False

    def is_only_an_old_ghost(truck, last, scene, *following):
        """The limit on age may part two tracks that were both inherited, and seen at about one time."""
        known = {item["id"]: item["existence"] for item in last["objects"]}
        own = {item["id"] for item in last["objects"] if record.place(item) == truck}
        kept = [item for item in beside(truck, scene) if item["existence"] > 0.6 and item["id"] in own]
        return is_seen_next(truck, own, following) and all(
            known.get(item["id"], 1) <= 0.6 and any(one["age"] < item["age"] + 0.05 for one in kept)
            for item in beside(truck, scene)
            if item["age"] < 0.15
        )

    trusted = (scene for scene in record.scenes if not scene["degraded"])
    for scenes in grouped(trusted, lambda scene: scene["segment"]).values():
        for index in range(7, len(scenes)):
            *before, last, scene = scenes[index - 7:index + 1]
            if scene["t"] - last["t"] > 0.25 or scene["frame"] - last["frame"] < 1000:
                continue  # Only a new leader makes the numbers leap.
            for truck in trucks(last, 0.9):

                def near(one, least, truck=truck):
                    return any(abs(place - truck) < 15 for place in trucks(one, least))

                is_lost = all(near(one, 0.9) for one in before) and near(scene, 0) and not near(scene, 0.6)
                if is_lost and not is_only_an_old_ghost(truck, last, *scenes[index:index + 7]):
                    yield f"{scene['segment']} forgot its truck at {scene['t']}"


def thin_cover_is_unverified(record):
    for scene in record.scenes:
        weighted = {
            record.group.get(one["vehicle"], one["vehicle"])
            for one in scene["vehicles"]
            if (one["trust"] or 0) >= DOWN_WEIGHTED
        }
        for item in scene["objects"]:
            decided = item["status"] in ("verified", "refuted")
            if item["status"] != "unverified" and not (
                decided and item["witnesses"] >= 2 and len(weighted) >= 2
            ):
                yield f"{scene['segment']} at {scene['t']}, with weight for {weighted}, shows {item}"
        if scene["degraded"] and weighted:
            yield f"{scene['segment']} at {scene['t']} is degraded, and gives weight"


def beyond_box(item, offset):
    """How far outside a scene's object a place is, that is so far from its centre."""
    local = offset * cmath.rect(1, math.radians(item["heading"] - 90))
    along, across = abs(local.real) - item["length"] / 2, abs(local.imag) - item["width"] / 2
    return math.hypot(max(along, 0), max(across, 0))


def what_two_report_is_not_verified(record):
    """By the reports, and not the scene's own count. Each object is looked at as it becomes verified."""
    sent = sorted(((due(delivery), report) for report, delivery in record.settled()), key=lambda one: one[0])
    times = [time for time, _ in sent]
    senders = [record.place(report) for _, report in sent]

    @cache
    def places(index):
        listed = [senders[index], *record.sightings(sent[index][1])]
        return listed, max(abs(place - senders[index]) for place in listed)

    def lacks_listers(scene, item):
        listers, shown, velocity = set(), record.place(item), complex(item["v_east"], item["v_north"])
        first, last = (bisect(times, scene["t"] + wait) for wait in (-VOTE_LASTS_S, DATED_WITHIN_S))
        for index in reversed(range(first, last)):
            ago = scene["t"] - times[index]
            then, slack = shown - velocity * ago, OWED_WITHIN_M + abs(ago)
            near, (listed, reach) = slack + item["length"] / 2 + item["width"] / 2, places(index)
            if abs(senders[index] - then) < reach + near and any(
                abs(place - then) < near and beyond_box(item, place - then) < slack for place in listed
            ):
                listers.add(sent[index][1]["vehicle"])
                if len(listers) >= 3 and len({record.group[name] for name in listers}) >= 2:
                    return False
        return True

    verified = defaultdict(set)
    for scene in (scene for scene in record.scenes if not scene["stale"]):
        items = {item["id"]: item for item in scene["objects"] if item["status"] == "verified"}
        for name in items.keys() - verified[scene["segment"]]:
            if lacks_listers(scene, items[name]):
                yield f"{scene['segment']} at {scene['t']} shows {items[name]}, which too few report"
        verified[scene["segment"]] = set(items)


def has_answered(scene: dict, delivery: dict) -> bool:
    """Whether the scene comes from the very leader that answered the report."""
    same_block = scene["frame"] >> BLOCK_BITS == delivery["frame"] >> BLOCK_BITS
    return bool(same_block and scene["segment"] == delivery["segment"])


def have_heard(scenes, report, delivery):
    """Whether the report is sure to be behind a segment's next scenes, and no mark excuses them."""
    return scenes[-1]["t"] > due(delivery) + STILL_LISTED_S and all(
        (not scene.get("truncated") or has_answered(scene, delivery))
        and any(entry["vehicle"] == report["vehicle"] for entry in scene["vehicles"])
        for scene in scenes
    )


def no_object_is_dropped(record):
    """Each object of an answered report is in its segment's next scenes."""
    times = [scene["t"] for scene in record.scenes]
    for report, delivery in record.settled()[:: len(record.reports) // REPORTS_SAMPLED | 1]:
        if not delivery["latency_ms"] or delivery["latency_ms"] > DEADLINE_MS:
            continue
        sent = due(delivery)
        following = record.scenes[bisect(times, sent):bisect(times, sent + SHOWN_WITHIN_S)]
        places = {
            segment: [
                record.place(item) - complex(item["v_east"], item["v_north"]) * (scene["t"] - sent)
                for scene in scenes
                for item in scene["objects"]
            ]
            for segment, scenes in grouped(following, lambda scene: scene["segment"]).items()
            if have_heard(scenes, report, delivery)
        }
        for item in report["objects"]:
            place = record.place(report) + complex(item["east"], item["north"])
            others = places.get(record.segment_of(place))
            if others is not None and not any(abs(other - place) < SHOWN_WITHIN_M for other in others):
                yield f"{report['vehicle']} reported {item} at {report['t']}, and no scene has it"


def every_covering_scene_shows_an_object(record):
    """Within 100 ms of the report's answer, though the scene may never have heard of the vehicle."""
    by_segment = grouped(record.scenes, lambda scene: scene["segment"])
    times = {segment: [scene["t"] for scene in scenes] for segment, scenes in by_segment.items()}

    def cell_of(place):
        return complex(place.real // 2 * 2 + 1, place.imag // 2 * 2 + 1)

    @cache
    def covering(cell):
        near = {segment for distance, segment in record.distances(cell) if distance < SURELY_COVERED_M}
        return near | {record.segment_of(cell)}

    @cache
    def objects(segment, index):
        return [(record.place(item), complex(item["v_east"], item["v_north"]), item)
                for item in by_segment[segment][index]["objects"]]

    def owing(segment, delivery):
        """The objects of the scenes that owe a report's, as they were when it left. None if none does."""
        sent, scenes, own = due(delivery), by_segment[segment], times.get(segment, [])
        first, last = bisect(own, sent), bisect(own, sent + delivery["latency_ms"] / 1000 + OWED_AFTER_S)
        if last == len(own) or (scenes[last].get("truncated") and not has_answered(scenes[last], delivery)):
            return None
        steps = pairwise([sent, *own[first:last + 1]])
        if scenes[last]["stale"] or any(later - earlier > FEED_HOLE_S for earlier, later in steps):
            return None
        return [(place - velocity * (own[index] - sent), item)
                for index in range(first, last + 1) for place, velocity, item in objects(segment, index)]

    stride = sum(len(report["objects"]) for report in record.reports) // SIGHTINGS_CHECKED | 1
    for report, delivery in record.settled()[::stride]:
        if delivery["latency_ms"] is None:
            continue
        cells = grouped(record.sightings(report), cell_of)
        for segment in set().union(*map(covering, cells)):
            if (shown := owing(segment, delivery)) is None:
                continue
            unmatched = cells.keys() - {cell_of(at) for at, _ in shown}
            for place in (place for cell in unmatched if segment in covering(cell) for place in cells[cell]):
                is_near = any(abs(place - at) < OWED_WITHIN_M for at, _ in shown)
                if not is_near and all(beyond_box(item, place - at) > 0 for at, item in shown):
                    yield f"{segment} lacks what {report['vehicle']} saw at {place:.1f}, at {report['t']}"


def no_late_scene_is_fresh(record):
    yield from (
        f"{one}" for one in record.deliveries if (one["latency_ms"] or 0) > DEADLINE_MS and not one["stale"]
    )


def scenes_are_dated_rightly(record: Record) -> Iterator[str]:
    """A fresh scene describes an instant between its report's leaving and its own arrival."""
    for one, scene in answers_on_the_feed(record):
        after = scene["t"] - due(one)
        if is_fresh(one) and not -DATED_WITHIN_S < after < one["latency_ms"] / 1000 + DATED_WITHIN_S:
            yield f"{one} got a scene dated {after:.3f} s after it left"


def nobody_is_judged_by_its_own_group(record: Record) -> Iterator[str]:
    for flag in record.flags:
        own, *others = (record.group.get(name, name) for name in (flag["vehicle"], *flag["witnessed_by"]))
        if own in others or len(set(others)) < 2:
            yield f"{flag} lacks two independent witnesses"


def liars_are_caught(record, lies):
    """Within 3 s. Null trust is no catch, and stops the clock only if a fault may have caused it."""
    liars, stamps = {lie.vehicle for lie in lies}, record.stamps()
    for lie in lies:
        caught = [stamp["t"] for stamp in stamps[lie.vehicle] if stamp["trust"] < DOWN_WEIGHTED]
        tenths = set(range(round(10 * max(lie.begins, record.healed)), round(10 * min([*caught, lie.ends]))))
        for scene in (scene for scene in record.scenes if lie.begins <= scene["t"] < lie.ends):
            weighted = {one["vehicle"] for one in scene["vehicles"] if (one["trust"] or 0) >= DOWN_WEIGHTED}
            if lie.vehicle in weighted and len(lie.witnesses(weighted, liars, scene["t"])) >= 2:
                tenths.add(round(scene["t"] * 10))
        tenths = {tenth for tenth in tenths if tenth / 10 not in record.stalls}
        if len(tenths) > 10 * CATCH_S:
            yield f"{lie.vehicle}, lying from {lie.begins}, went uncaught for {len(tenths) / 10} s"


def honest_vehicles_are_left_alone(record, lies):
    blamed = record.down_weighted() | {flag["vehicle"] for flag in record.flags}
    yield from (f"{vehicle} is honest" for vehicle in sorted(blamed - {lie.vehicle for lie in lies}))


def honest_vehicles_keep_their_weight(record, lies):
    """Faults may cost them any amount of weight, but the judge's doubts only a little."""
    liars = {lie.vehicle for lie in lies}
    entries = [entry | {"t": scene["t"]} for scene in record.scenes for entry in scene["vehicles"]
               if entry["vehicle"] not in liars and scene["t"] < record.ends]
    doubted = sum(entry.get("cause") in DOUBTS for entry in entries)
    if doubted > MOST_DOUBTED * len(entries):
        yield f"the judge withheld weight in {doubted} of their {len(entries)} entries"
    healed = (entry for entry in entries if entry["t"] > record.healed)
    weighted = record.stalls.verdicts(healed, lambda entry: entry["trust"] is not None)
    if 2 * sum(weighted) < len(weighted):
        yield f"after the last fault, {weighted.count(False)} of their {len(weighted)} entries have no weight"


OF_ANY_TRAFFIC = [
    every_report_is_accounted_for,
    frames_rise_for_each_vehicle,
    frames_rise_in_each_segment,
    no_deposed_leader_is_trusted,
    one_number_names_one_scene,
    a_dossier_has_one_history,
    a_held_flag_stays_held,
    versions_never_fall,
    no_old_weight_after_a_flag,
    beliefs_survive,
    thin_cover_is_unverified,
    what_two_report_is_not_verified,
    no_object_is_dropped,
    every_covering_scene_shows_an_object,
    no_late_scene_is_fresh,
    scenes_are_dated_rightly,
    nobody_is_judged_by_its_own_group,
]
OF_KNOWN_LIES = [liars_are_caught, honest_vehicles_are_left_alone, honest_vehicles_keep_their_weight]


def breaches(record, lies=None):
    """The lines of each check that found any. Detection is judged only if all the lies are given."""
    found = {check.__name__: list(check(record)) for check in OF_ANY_TRAFFIC}
    if lies is not None:
        found |= {check.__name__: list(check(record, lies)) for check in OF_KNOWN_LIES}
    return {name: lines for name, lines in found.items() if lines}
