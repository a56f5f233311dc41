# FA13: a lorry is verified 7 m from where it is

Found by a developer, while reading why a test of lorries in parts had failed with the fix of FA12.

**How it showed.** Two vehicles list a lorry of 18 m as a tractor and a trailer, or see only its tractor. Three that come later list it whole. Most scenes had a verified box of 18 m, with its size borne out, centred on the tractor.

**Cause.** The whole boxes held the tractor's track and the trailer's at the same cost, and went from one to the other. On the tractor's they were 7 m from the mean, so they had next to no weight for its place. The size that scenes show is a median, which they won.

**Fix.** A box that holds two tracks keeps to the one that fills more of it. Once witnesses bear out a long box, a sighting of under three quarters of its length no longer places the track.

**What failed.** Moving the box in the scenes alone, to the median of those who give its length. The track stayed at the tractor, so the whole boxes lost it as soon as its mean length had grown, and began a new one.

**Left.** The track moves with the first witnesses' next reports, so one scene can have the box in the old place. Until all who see the whole have joined that track, scenes have a verified tractor and an unverified lorry.

**Second fix.** A long box is shown only once some witness that gives it has its middle at the track. Until then the track shows its part, and the whole is shown beside it, unverified. Holding the box back alone kept the track at the tractor
for over a second, since the whole was then never borne out. So two witnesses that agree on it are now enough for the parts to stop placing the track.

**Test.** `test_a_lorry_is_shown_where_it_is_if_its_first_witnesses_list_a_part` in tests/live/test_parties.py.
