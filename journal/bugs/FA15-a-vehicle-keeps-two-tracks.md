# FA15: in a packed yard, a vehicle keeps two tracks

Found in the study of [the yard's liars](../the-yards-liars.md).

**How it showed.** In 8 s of the yard at seed 8100001, a bus had two tracks for 5 s, with 24 and 17 witnesses. The second track is a box over its sensor, so a connected vehicle can lose its weight.

**Cause.** One report that lists both keeps two tracks from merging for a second, and among dozens there is nearly always one. Once three see each, support costs nothing, and each is the nearer for half of the vehicles.

**Fix.** Two vehicles have no room within the distance of a merge. So a report that has only one sighting there gives it to the track that more see (`Associator::leave_twins`), and the twin keeps only those who list both.
Counted over that run's scenes, vehicles' tracks with three witnesses each lay within 2.2 m of each other 55 times, against 148. The longest pair lasted 1 s.

**What failed.** Merging the two when most of a round's reports list only one. It did as well in the yard (51), but a steady double listing began a new twin at once, which drew its half of the witnesses again.

**Left.** The double listing is still shown, as an unverified object. The loss of weight did not show in our staged streets, with or without the fix, so its end is inferred.

**Test.** `test_one_double_listing_takes_no_witnesses_from_a_car` in tests/live/test_lapses_and_twins.py.
