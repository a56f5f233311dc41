"""The town of `scripts/demo`, replayed, so that the verdict depends on the judge alone."""

from rig import ROOT, harborline


def test_the_demos_liars_are_caught_in_time(tmp_path):
    city, reports, truth, log = (tmp_path / name for name in ("city.geojson", "reports", "truth", "log"))
    files = ("--city", city, "--reports", reports)
    scenario = ROOT / "scenarios" / "town.toml"
    harborline("simulate", "--scenario", scenario, "--duration", 45, *files, "--truth", truth)
    harborline("replay", *files, "--out", log)
    verdict = harborline("check", *files, "--log", log, "--truth", truth).stdout
    assert "Verdict: passed" in verdict and "3 of 3" in verdict
    for path in (reports, truth, log):
        path.unlink()
