# J36: a phantom lorry given sideways is never caught

Found by a tester of 0.4.0.

**How it showed.** It had no class, a length of 2.5 m and a width of 12 m.

**Cause, from reading.** An object of unknown class was clutter by its length alone.

**Fix.** Such a box is turned as the report is placed, as for J52.

**Test.** `test_a_phantom_lorry_given_sideways` in `tests/live/test_sight.py`.
