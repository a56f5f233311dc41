# JA9: one liar fakes a fog, and then hides a truck

Found by a tester of the judge, on 0.6.0.

**How it showed.** A liar sends blank reports from a false place for half a second. Back at its true place, it hides a truck 28 m ahead from four witnesses, and is not flagged. It is a regression.

**Control.** If the blank reports give its true place, it is caught in time.

**Cause,** from reading the code. `Visibility::note_lack` takes a body that only its own sender vouches for as a known object, so each witness's lack of it is a sign of fog.

**Fix.** A vehicle's lapses are told to others only once they rest on more than one sender that nobody else lists. They still take away that vehicle's own say, since real fog may begin so.
This also catches the inventor at a false place whom three witnesses lack (a part of Q3).

**Left.** Two colluders at two false places can still fake a fog. A witness that crosses into another region tells its lapse there, since the dossier does not say what it rests on. The second was not tried.

**Tests.** `test_one_liar_cannot_fake_a_fog` in `tests/live/test_open_liars_tricks.py`, and `test_an_inventor_that_is_not_where_it_says_is_caught_on_another_side` in `tests/live/test_visibility.py`.

tests/live/test_open_late_liars.py shows what is left, and is expected to fail.

## Why the test of two liars began to pass

Its liars sent a `range` of 0 and no objects. Since 6c80ef84 a sender that gives only its own place is no witness, so its lack of others is no sign of fog. A print of the horizons showed none in that street.
That mended nothing else. With a `range` of 10 or 80 m, or with one listed object each, the two still fake a fog, and the hider is not caught in 9 s. 0.7.0 does the same.
So `test_two_liars_that_claim_a_range_cannot_fake_a_fog` is expected to fail, and the old street stays as a plain test.

**Not built.** Ignoring a sender that has just leapt. Two accomplices that begin at their false places would not leap.
