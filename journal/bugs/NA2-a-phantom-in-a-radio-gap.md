# NA2: a phantom is verified while most witnesses' radios are out

Found by a review of 0.6.0.

**How it showed.** Three colluders' phantom was verified until five honest witnesses were heard again, after 2.5 or 6 s.

**Cause.** A new track stopped waiting for a silent witness after 1.3 s.

**Fix.** A scene leaves an object unverified if those nearby that have been silent since before it began could level its votes. That lasts as long as their last words do, which is up to 10 s. The judge waits no longer than before,
so cars that park free no liar.

**Test.** `test_colluders_get_no_phantom_verified_while_most_witnesses_radios_are_out` in tests/live/test_guessed_matches.py.
