"""A stall of the machine is noticed, and excuses only what it may have spoilt."""

import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest
import stalls
from rig import eventually
from stalls import Stalls
from trial import Trial


def test_a_stall_spoils_what_was_in_flight_and_at_most_the_next_second():
    spoilt = Stalls([(20, 23), (10, 10.04)])
    assert [moment in spoilt for moment in (9.8, 9.9, 10.4, 10.5)] == [False, True, True, False]
    assert [moment in spoilt for moment in (23.9, 24.1)] == [True, False]


def test_stalls_that_overlap_are_counted_once():
    spoilt = Stalls([(10, 11), (10.5, 10.6), (11.5, 12)])
    assert spoilt.within(10, 20) == 3
    assert (spoilt.after(10, 2), spoilt.after(5, 2)) == (15, 7)


def test_half_of_a_recording_is_judged_in_full_and_the_longest_stalls_are_counted(tmp_path, monkeypatch):
    log = tmp_path / "stalls"
    log.write_text("".join(f"{100 + tick / 10} {100.04 + tick / 10}\n" for tick in range(100)) + "108 109\n")
    monkeypatch.setenv(stalls.LOG, str(log))
    spoilt = stalls.of_recording(100, 10, dated=0)
    assert spoilt.within(0, 10) <= 5 and 9.9 in spoilt


def share(is_good, *spoilt):
    trial = Trial.__new__(Trial)
    trial.start, trial.record = 0, SimpleNamespace(stalls=Stalls(spoilt), ends=10)
    return trial.share([{"t": tick / 10} for tick in range(100)], lambda one: is_good(one["t"]), 2, 4)


def test_later_records_take_the_place_of_those_that_a_stall_spoilt():
    assert share(lambda second: not 2 <= second < 3) == 0.5
    assert share(lambda second: not 2 <= second < 3, (2, 2.5)) == 1
    assert share(lambda second: not 2 <= second < 3 and second < 4, (2, 2.5)) == 0.5


def test_a_stall_does_not_excuse_a_service_that_is_always_bad():
    assert share(lambda _: False, (2, 4)) == 0
    with pytest.raises(AssertionError, match="too little"):
        share(lambda _: False, (2, 10))


@pytest.mark.parametrize("stalled, taken", [(0, 1), (1, 2)])
def test_a_look_is_taken_again_only_if_a_stall_met_it(tmp_path, monkeypatch, stalled, taken):
    def look():
        looks.append(now := time.monotonic())
        if len(looks) <= stalled:
            log.write_text(f"{now} {now + 0.001}\n")
        return len(looks)

    looks, log = [], tmp_path / "stalls"
    log.touch()
    monkeypatch.setenv(stalls.LOG, str(log))
    assert stalls.between_stalls(look) == taken


def test_the_watch_notices_that_it_was_held_up(tmp_path, monkeypatch):
    def notices_a_pause():
        watch.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        watch.send_signal(signal.SIGCONT)
        return any(ended - began > 0.2 for began, ended in stalls.logged(0))

    monkeypatch.setenv(stalls.LOG, str(tmp_path / "log"))
    with open(tmp_path / "log", "w") as log:
        with subprocess.Popen([sys.executable, stalls.__file__], stdin=subprocess.PIPE, stdout=log) as watch:
            eventually(notices_a_pause)
