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
