"""The promises to operators: their lists, decisions and audit, and whom they shut out or erase."""

import json
from collections import Counter

from .findings import Findings
from .record import Event, Record
from .scene_verdicts import by_vehicle, first_readings
from .trust_verdicts import IN_FLIGHT_S, decisions, may_be_cleared, may_be_lost

SHUT_OUT_IN_S = 1.5  # Scenes go on naming a thinned sender for a second.
OLD_DISKS = ("bad_disk", "blackout", "old_disks", "old_majority", "vouch")
LISTED_IN_S = 1.0  # A flag on the feed is dated by its report, and not by its commit.


def commands(record: Record, *names: str) -> list[Event]:
    return [one for one in record["command"] if one["command"] in names]


def whole_lists(record: Record) -> list[tuple[Event, dict[str, Event]]]:
    """A list that says which regions it lacks promises nothing."""
    lists = [one for one in commands(record, "flags list") if one["status"] == 0]
    return [(one, {flag["id"]: flag for flag in one["said"]["flags"]})
            for one in lists if not one["said"]["silent_regions"]]


def is_erased(record: Record, vehicle: str, by: float) -> bool:
    return any(one["vehicle"] == vehicle and one["t"] < by for one in commands(record, "erase"))


def flags_stay(record: Record, findings: Findings) -> None:
    clears, lists = by_vehicle(decisions(record, "clear")), whole_lists(record)
    shown = {flag["id"]: (flag["t"] + LISTED_IN_S, flag["vehicle"]) for flag in reversed(record["flag"])}
    for asked, flags in lists:
        for name, (since, vehicle) in shown.items():
            if since < asked["t"] and not is_erased(record, vehicle, asked["ended"]):
                if not may_be_cleared(clears[vehicle], since - LISTED_IN_S, asked["ended"]):
                    is_kept = flags.get(name, {}).get("open") or may_be_lost(record, since, asked["ended"])
                    findings.hold("flags stay listed", is_kept, asked["t"], name, flags.get(name))
        for name, flag in flags.items():
            if flag["open"]:
                shown.setdefault(name, (flag.get("t") or asked["ended"], flag["vehicle"]))


def decisions_stand(record: Record, findings: Findings) -> None:
    clears, lists = by_vehicle(decisions(record, "clear")), whole_lists(record)
    for decided in decisions(record, "hold", "confirm", "clear"):
        if decided["role"] == "viewer":
            findings.hold("viewers decide nothing", decided["status"] != 0, decided["t"], decided["ids"])
        if decided["status"] != 0:
            continue
        act, vehicle, done = decided["command"].removeprefix("flags "), decided["vehicle"], decided["ended"]
        for asked, flags in lists:
            until = asked["ended"]
            if asked["t"] < done or may_be_lost(record, done, until) or is_erased(record, vehicle, until):
                continue
            if act != "clear" and may_be_cleared(clears[vehicle], done, until):
                continue
            for name in decided["ids"]:
                flag = flags.get(name, {"open": False, "held": False, "state": None})
                stands = dict(clear=not flag["open"], hold=flag["held"], confirm=flag["state"] == "confirmed")
                findings.hold("decisions stand", stands[act], asked["t"], act, "at", done, name, flag)


def audit(record: Record, findings: Findings) -> None:
    """A loss may take the audit's rows from before it, but a restore only those since its backup."""
    backups = [one["t"] for one in commands(record, "backup") if one["status"] == 0]
    lost = [(0, one["ended"]) for one in commands(record, "vouch")]
    lost += [(max(t for t in backups if t < one["t"]), one["ended"]) for one in commands(record, "restore")]
    for last in [one for one in commands(record, "audit") if one["status"] == 0]:
        rows = Counter((row.get("reason"), row.get("id")) for row in last["said"]["events"])
        for decided in decisions(record, "hold", "confirm", "clear"):
            count = max((n for (reason, _), n in rows.items() if reason == decided["reason"]), default=0)
            is_due = (decided["status"] == 0 and not is_erased(record, decided["vehicle"], last["t"])
                      and not any(began < decided["ended"] and decided["t"] < end for began, end in lost))
            most = 0 if decided["role"] == "viewer" else 1
            findings.hold("decisions are audited", is_due <= count <= most, decided["t"], decided["command"],
                          decided["ids"], decided["reason"], count, "times")


def shut_out(record: Record, findings: Findings) -> None:
    stamps, answers = record.stamps, by_vehicle(first_readings(record))
    for done in commands(record, "erase", "withdraw"):
        vehicle = done["vehicle"]
        heard = [one.t for one in stamps[vehicle]] + [one["made"] for one in answers[vehicle]]
        if done["status"] == 0 and heard:
            is_out = max(heard) < done["ended"] + SHUT_OUT_IN_S
            findings.hold("shut out for good", is_out, max(heard), vehicle, done["command"], done["ended"])


def privacy(record: Record, findings: Findings) -> None:
    for found in record["names"]:
        if found["where"] == "log":
            findings.hold("logs name no vehicle", not found["names"], found["t"], found)
    for erased in [one for one in commands(record, "erase") if one["status"] == 0]:
        vehicle = erased["vehicle"]
        for asked in commands(record, "flags list", "audit"):
            if asked["t"] > erased["ended"] + IN_FLIGHT_S:
                is_named = f'"{vehicle}' in json.dumps(asked["said"])
                findings.hold("erased names are gone", not is_named, asked["t"], vehicle, asked["command"])
        # The manual asks for another erasure after an old disk has been put back.
        is_stale = any(one["t"] > erased["t"] and one["name"] in OLD_DISKS for one in record["fault"])
        for found in [] if is_stale else record["names"]:
            findings.hold("erased names are gone", vehicle not in found["names"], found["t"], found["file"])


VERDICTS = [flags_stay, decisions_stand, audit, shut_out, privacy]
