# KJ4: three slow clocks anywhere in a region free its thinned hiders

Found by a tester of the judge's last fixes. It is the cost that [FC3](FC3-a-stalling-radio-flags-a-thinned-sender.md)'s fix names, but it takes no colluders, and is in no known issue. It is a regression.

**The promise.** A vehicle that steadily hides a truck is caught within 3 s.

**How it showed.** A thinned sender at 5 Hz stops listing a truck that five witnesses see. Three vehicles 200 m away have clocks that are 0.6 s slow, so all their reports are refused as late.
In two runs on three nodes, the hider kept 0.9 through 19 s of lying. With two such vehicles it is flagged in 3.4 s, and so it is on 0.4.0 with three.
In `replay` a hider at 1 Hz goes free too, and one at 10 Hz that loses a tenth of its reports takes 17.6 s.

**Cause.** `is_late_with_others` calls `note_drop` for as long as any three groups are late. Every thinned list with a gap of over 150 ms then gets `after_drop`, though none of its own reports was refused.
A late report is refused by name, so only a sender that had one refused needs the excuse.

**To repeat.** Put five witnesses 18 m round a truck at (0, 0), and the hider at (-24, -9). Give the three others an `arrives` that is 0.6 s after their `t`, and play it with `drive`.

**Fix.** A sender whose reports are always late does not count towards a stall.

**What failed.** The first fix (839ac989) excused only a sender that had a late report of its own. A hider could send one (NJ4), and an honest sender whose listings a stall had lost, and not delayed, was flagged.

**Cost.** FC3's stands: three groups that are late only some of the time can stop the runs of misses of a region's thinned senders.

**Test.** `ThinnedAmongSlowClocks.AHiderIsNotExcused` in tests/region/thinned_overload_test.cpp, which failed without a fix. The tester's script passes.

## Later: its own numbers

A sender that uses the client library numbers its reports. If a long gap has consecutive numbers on its two sides, none of its reports was dropped, whatever befell others'. So it no longer has the excuse, in a stall or in overload.

**Left.** A sender with no numbers, as in a recording or behind a gateway, keeps the excuse if it sends at under 7 Hz.

**Tests.** `NorIsOneWhileThoseAreLateOnlyAtTimes` was an expected failure, and is plain. `NorIsOneThatNumbersItsReportsAtAnyRate` has honest senders of 1 to 10 Hz in overload.
