# JA1: a blank or unclassed report just before each false one frees a liar

Found by a tester of 0.6.0.

**How it showed.** No flag came in 30 s.

**Cause.** A report counted for the gap before it, and not for the time that it then stood.

**Fix.** What it stands for beyond that gap counts as soon as witnesses contradict it again.

**What failed.** Lengthening the run at once, with its own mean cues, kept the zeros of its first look for ever.

**A second cause.** A track takes its class as a round ends. If that was always just after the unclassed report, the phantom was clutter, and nobody votes against that.
A class that a track's only lister gives now stands for that round, whatever it sends afterwards.

**Test.** `test_a_blank_report_goes_just_before_each_false_one` and `test_a_phantom_has_no_class_just_before_each_report` in tests/live/test_plain_lies.py.
