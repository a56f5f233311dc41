# JA9: one liar fakes a fog, and then hides a truck

Found by a tester of the judge, on 0.6.0.

**How it showed.** A liar sends blank reports from a false place for half a second. Back at its true place, it hides a truck 28 m ahead from four witnesses, and is not flagged. It is a regression.

**Control.** If the blank reports give its true place, it is caught in time.

**Cause,** from reading the code. `Visibility::note_lack` takes a body that only its own sender vouches for as a known object, so each witness's lack of it is a sign of fog.

**Fix.** None has been tried.

**Tests.** `test_one_liar_cannot_fake_a_fog` in `tests/live/test_open_liars_tricks.py`, expected to fail.
