# CK8: a liar that moves a connected car in a crowd has neither weight nor flag

Found by the second reader of CK7.

**How it showed.** In the simulated junction of 180 vehicles, on seed 1, v110 moved v9 by 3 m from 10.7 s, always witnessed. It had `null` trust from 13 s, and no flag by the end at 16 s. No sender fell silent.

**Cause.** The crowd had nothing to do with it. We printed the liar's looks: v110 is a motorcycle, and v9 is a van in the next lane. A vehicle need not list its own load, and `are_linked` had a rule for groups of people, which goes by distance alone.
It applied that to any body that is smaller than a car, so the motorcycle was taken to tow the van. With the van excused, the run of the move waited as if a thinned list had yet to repeat it. A two-wheeler could so hide any van or truck beside or behind it.

**Fix.** The rule of distance links only two things that are both small. A two-wheeler's load must touch it, as any other does. The liar is flagged within 2.5 s of its first false report.

**Tests.** `Motorcycle.AnswersForTheVanBesideIt` in tests/fusion/open_disputes_test.cpp, and `test_no_liar_is_left_with_neither_weight_nor_flag` in tests/live/test_crowd.py. The crowd's fault test again demands a weight for every vehicle.
