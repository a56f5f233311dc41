# FA15: in a packed yard, a vehicle keeps two tracks

Found in the study of [the yard's liars](../the-yards-liars.md).

**How it showed.** In 8 s of the yard at seed 8100001, a bus had two tracks for 5 s, with 24 and 17 witnesses. The second track is a box over its sensor, so a connected vehicle can lose its weight.

**Cause.** One report that lists both keeps two tracks from merging for a second, and among dozens there is nearly always one. Once three see each, support costs nothing, and each is the nearer for half of the vehicles.

**Fix.** Two vehicles have no room within the distance of a merge. So a report that has only one sighting there gives it to the track that more see (`Associator::leave_twins`), and the twin keeps only those who list both.
Counted over that run's scenes, vehicles' tracks with three witnesses each lay within 2.2 m of each other 55 times, against 148. The longest pair lasted 1 s.

**What failed.** Merging the two when most of a round's reports list only one. It did as well in the yard (51), but a steady double listing began a new twin at once, which drew its half of the witnesses again.

**Left.** The double listing is still shown, as an unverified object. The loss of weight did not show in our staged streets, with or without the fix, so its end is inferred.

**Test.** `test_one_double_listing_takes_no_witnesses_from_a_car` in tests/live/test_lapses_and_twins.py.

## What was left

Pairs that lasted 0.8 s or more in four yards (seeds 9101 to 9104) were of two kinds.

**True twins,** each with many sightings and on the very same spot, came in the first second, before any sender was aligned. One report had listed both, metres apart, and the tracks then closed in.
Thinned witnesses' standing sightings kept both alive, and the better one was often unverified. Now a scene that finds two believed vehicles of like length within 1.2 m, on one level, has them merged as the round ends.
The three that we followed lasted 0.7 to 1 s. None is now among its yard's nine longest pairs, but for one of 0.1 s.

**What failed.** Ending their time apart when a sighting fits both mended one yard of three. A neighbour's sightings come with ids, so they never weigh two tracks against each other. Merging only what is verified twice left those whose twin had cost them that.

**Strays** are one or two sensors' boxes, put about 2 m out or a lane out, whose "witnesses" mostly deny them. A scene must show every sighting, so these stay, unverified. Most have an existence under 0.4, and two pairs in three yards were believed for 0.7 s.
The longest was a truck on a car, for 1.5 s. So the yard's test of all pairs is still expected to fail, and the one of believed pairs passes.
