# JA12: a liar takes a witness's spot in a gap of its radio

Found by a tester of the judge, on 0.6.0.

**How it showed.** One of two witnesses is not heard for 0.7 s, and the liar begins to give that car's place as its own. The witness has no say from then on, and the liar's phantom gets no flag in 30 s.

**Control.** With the same gap, a liar that keeps to its own place is caught in time.

**Cause.** `Tracker::take_spot` leaves a spot with whoever holds it once `kSpotGrace` has passed. Nothing asks why the liar left a body that witnesses still see.

**Fix.** A track remembers the vehicle that first held it, until that has been away for as long as it held it, or for a minute. Another may use the spot meanwhile, and is displaced when the owner returns. A new leader does not inherit this.

**Tests.** `test_a_liar_cannot_take_a_witnesss_spot_in_a_gap_of_its_radio` in `tests/live/test_open_liars_tricks.py`.
