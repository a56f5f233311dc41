"""The manual's links lead somewhere, and its examples do what it says."""

import os
import re
import subprocess
import sys

import pytest
from rig import PROGRAM, ROOT, harborline, read_log

PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted((ROOT / "docs").glob("*.md"))]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page):
    """As GitHub makes them from headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_links(page):
    def resolves(link):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        return target.exists() and (not anchor or anchor in anchors(target))

    return [link for link in re.findall(r"\]\((?!\w+:)([^)\s]+)", prose(page)) if not resolves(link)]


def test_a_missing_file_or_heading_is_a_dead_link(tmp_path):
    page = tmp_path / "a.md"
    page.write_text(
        "## 1. The `top`\n```\n# comment\n```\n"
        "[a](a.md#1-the-top) [b](https://example.org) [c](#comment) ![d](d.png) [e](a.md#end)"
    )
    assert dead_links(page) == ["#comment", "d.png", "a.md#end"]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_relative_link_resolves(page):
    assert dead_links(page) == []


def test_the_worked_examples_liar_is_flagged_in_time_and_then_held(tmp_path):
    subprocess.run([sys.executable, ROOT / "examples" / "hidden_truck.py", PROGRAM, tmp_path], check=True)
    log = read_log(tmp_path / "log.jsonl")
    [flag] = log["flag"]
    assert (flag["vehicle"], flag["kind"], flag["witnessed_by"]) == ("liar", "hidden", ["a", "b", "c"])
    assert 0 < flag["t"] - 1_800_000_005 <= 3
    assert [event["event"] for event in log["flag_event"]] == ["held"]


def test_the_tutorials_replays_catch_liars(tmp_path):
    steps = (ROOT / "docs" / "tutorial.md").read_text().split("## 1. ")[1].split("## 4. ")[0]
    for folder in ("examples", "scenarios"):
        (tmp_path / folder).symlink_to(ROOT / folder)
    (here := tmp_path / "run" / "tutorial").mkdir(parents=True)
    said = subprocess.check_output(
        ["bash", "-ec", "".join(re.findall(r"```sh\n(.*?)```", steps, re.DOTALL))],
        cwd=here,
        env={**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"},
        text=True,
    )
    assert '"kind":"hidden"' in said and "Verdict: passed." in said
    assert "2.2 s  trust 0.2, truck verified" in said


def test_the_reference_scenario_gives_the_defaults(tmp_path):
    bare = tmp_path / "bare.toml"
    bare.write_text("seed = 1\n")
    recordings = {
        harborline("simulate", "--scenario", scenario, "--duration", 1, "--reports", "-").stdout
        for scenario in (bare, ROOT / "scenarios" / "reference.toml")
    }
    assert len(recordings) == 1 and "" not in recordings
