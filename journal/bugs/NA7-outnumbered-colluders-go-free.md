# NA7: outnumbered colluders go free

Found by a tester of the scenes, on 0.6.0.

**How it showed.** Two invent a person before five witnesses in a street with no real one, or a car before three at 28 m, and get no flag in 20 s. Of three that move a truck by 3.5 m before five, two are late or free.
The first is a regression. Six tests had shown it, and 741c6d9f added real people to their streets. Their first streets are back, beside the new ones.
They show that it is not only about people: where there is nothing else to list, three that invent a car or a truck before five are late or free too.

**Control.** Each lie is caught in time if one vehicle tells it alone.

**Cause,** from reading the code. `Visibility::weigh_votes` wants a denier of several to have seen a person as far off, since two lidars among cameras at night send the same reports.
For the car, `refusal_of` wants `kSeconderNats` more than such views give. The moved truck is not traced.

**Fix for the car.** Three colluders faced the sum of all misses, but two faced only the two surest, which gave a strength of 0.94. Two that more good views outvote now face the sum too.

**Fix for the moved truck.** The false box has two other listers, so `find_moves` did not take it for the real truck out of place, and it hid that truck from two of the three.
`find_shared_move` now begins a run when a vehicle swaps a known vehicle for a new one beside it in one step, whoever else lists the new one. The run counts while two witnesses deny the new one, nobody lists both, and more list the old one than side with it.

**No fix is possible for the people.** Two lidars and five cameras at night, with one real person, send the very same reports. She is unverified and nobody is accused, as `test_two_lidars_among_cameras_and_two_inventors_of_a_person` in tests/live/test_identical_recordings.py shows.
The three in an empty street stand where their deniers list nothing, so a wall that no map has would give the same reports.

**Tests.** `test_outnumbered_colluders_are_caught` and `test_inventors_are_caught_in_a_street_with_no_people` in `tests/live/test_open_liars_tricks.py`, those of `InAnEmptyStreet` in `tests/region/empty_street_test.cpp`,
and `OpenLies.AnAccompliceHasNoVeto...` in `tests/fusion/open_lies_test.cpp`, expected to fail.
