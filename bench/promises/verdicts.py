"""Holds a record against the promises. The rules come from the manual, and use none of the product's code."""

from collections import Counter

from . import operator_verdicts, scene_verdicts, trust_verdicts
from .findings import Findings
from .record import Record, is_marked


def judge(record: Record) -> Findings:
    findings = Findings()
    for verdict in scene_verdicts.VERDICTS + trust_verdicts.VERDICTS + operator_verdicts.VERDICTS:
        verdict(record, findings)
    for needed in ("frames rise", "versions rise", "flags stay listed", "decisions are audited"):
        findings.hold("the record is not empty", findings.cases[needed], 0, "no case of", needed)
    # A starved fleet's reports are refused as late, and would leave nothing to judge.
    sent, answered = len(record["delivery"]), sum("frame" in one for one in record["delivery"])
    findings.hold("the record is not empty", 2 * answered >= sent, 0, answered, "answers to", sent)
    return findings


def summary(record: Record) -> str:
    answers = scene_verdicts.first_readings(record)
    decided = trust_verdicts.decisions(record, "hold", "confirm", "clear")
    faults = Counter(fault["name"] for fault in record["fault"] if fault["name"] != "calm")
    unreached = [name for chain in record["unreached"] for name in chain["faults"]]
    flagged = {flag["vehicle"]: flag["t"] for flag in record["flag"][::-1] if flag["vehicle"].startswith("v")}
    twin = dict(flag for one in record["twin"] for flag in one["flags"][::-1])
    later = sorted(round(t - twin[name], 1) for name, t in flagged.items() if name in twin)
    watched = [one for one in record["ground"] if one["clear"]]
    return (f"{len(record['report'])} reports on the ring and {len(record['delivery'])} in the city "
            f"({sum('frame' in one for one in record['delivery'])} answered), "
            f"{len(answers)} scenes read ({sum(map(is_marked, answers))} marked), "
            f"{len(record['flag'])} flags, "
            f"{sum(one['status'] == 0 for one in decided)} of {len(decided)} decisions confirmed\n"
            f"  the city: {sum(one['on_clear'] for one in watched)} of {sum(one['real'] for one in watched)} "
            f"objects on clear ground, {len(flagged)} vehicles flagged"
            + f", and {len(twin)} with no fault; seconds later than there: {later}" * bool(twin)
            + f"\n  faults: {dict(faults)}" + f", and no time for {unreached}" * bool(unreached))
