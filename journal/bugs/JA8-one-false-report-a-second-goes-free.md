# JA8: one false report a second goes free among slow witnesses, or with a true one just behind it

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s.

**Cause.** A dropped sighting was judged only by its sender's next report, and nobody voted on it after 0.35 s.

**Fix.** It stays on its sender's list of unanswered tracks until witnesses have voted. A slow witness votes on a lone person or rider for as long as that lives.

**What failed.** Keeping it until two had voted charged a sighting with one miss in every report, which kept a misplaced hider from being found lost.
Slow votes on lone vehicles too flagged one more of 6,330 honest vehicles, for a piece of a car that came and went.

**Phantom vehicles.** Slow witnesses now vote on those too. Such late votes count only against a sender that has never been seen to slip, since it is sensors that slip whose pieces of vehicles come and go.

**Left.** A sender that slips can still flash a phantom vehicle among slow witnesses.

**Test.** `test_one_false_report_a_second_among_slow_witnesses` and `test_a_true_report_comes_just_behind_each_false_one` in tests/live/test_plain_lies.py.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.
