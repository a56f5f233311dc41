"""Open bugs in the operator's tools."""

from open_bug import with_control
from recordings import Desk


@with_control("NT4: traffic that goes north or south outweighs the rest")
def test_diagnose_names_mirrored_headings_of_objects(tmp_path, trigger):
    desk = Desk(tmp_path)
    reports = desk.town(15, 60, "--seed", 1)
    mirrored = {f"v{number}" for number in range(0, 61, 3)}
    zero_deg = 0 if trigger else 90
    for report in reports:
        for one in report["objects"]:
            if report["vehicle"] in mirrored and "heading" in one:
                one["heading"] = (zero_deg - one["heading"]) % 360
    named = {vehicle for vehicle, check in desk.faults(reports).items() if check == "object headings"}
    # So many were named before KT3's fix.
    assert len(named & mirrored) >= 14
