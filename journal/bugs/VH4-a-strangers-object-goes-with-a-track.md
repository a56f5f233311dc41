# VH4: a thinned stranger's object vanishes when an enrolled vehicle stops listing it

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** What an unbound sender lists is shown as unverified, or scenes are marked truncated. An object is never silently dropped.

**How it showed.** With no fault, six bound and three unbound senders drove among parked cars and listed them by ETSI's rules. As a bound one drove away, a car that a stranger went on listing once a second
was missing for up to 0.8 s, and no scene was marked. That was 35 of 9,820 sightings in scenes. With only unbound senders, none of 14,526 was missing.

**Cause, from reading.** `Rumours::hear` files no word for a claim that a track stands for. If that track ends before the stranger's next listing, which may be a second later, nothing is left to show.

**Fix.** Such a word is kept under its track, where it takes none of the room for rumours. If the track stops being shown, its words that have not lapsed become rumours.
A word stays where it is while the track only moves away from it, since a car that turns between two listings would else be shown twice.

**Tests.** `test_a_thinned_strangers_car_stays_when_an_enrolled_vehicle_stops_listing_it` in tests/live/test_open_thinned_strangers.py, and `AThinnedStranger.HasItsObjectsShownOnceWheneverAVehicleStopsListingOne`.
