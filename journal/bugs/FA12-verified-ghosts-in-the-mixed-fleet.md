# FA12: ghosts are verified far from anything real

Found by a tester of honest streets, on 0.6.0, and not traced then.

**How it showed.** In the mixed fleet, verified objects stood 4 to 26 m from every real thing, for up to a second or two.

**Cause.** The simulator gives its sensors shared ghosts on purpose: false echoes at fixed spots (`kSharedGhostSeenShare` in sim/sensor.cpp), and spray behind vehicles in rain.
Three runs of 12 s at seed 7300111, in a jam, a canyon and rain, had 23 such objects. We read the reports behind ten of them. Nine were listed in that place by three or more senders, one of them by over a dozen.
A real object would send the same reports.

The tenth was a car that two thinned senders listed, and it was verified in two scenes. Printing its votes showed the third: a radar's echo with no class or size, 0.9 s old and 2.2 m from the track.
The gate is that wide so that a false sighting lands on its object and is judged, and the ballot counted whatever had landed. Only people's sightings had to lie together (NA5).
The ballot also took the lesser of two counts, those of its sort and those of its size, which need not be the same sightings.

**Fix.** `Parties` (tracker/parties.cpp) goes through the witnesses one by one in each round, and nothing is verified unless three were of one party in the last three rounds. A sighting is of a vehicle if it fits
its kind or size, and lies within the distance at which two tracks merge, or on a long box. The same mechanism parts people ([NA5](NA5-two-people-are-one-verified-person.md)) and levels ([J15](J15-under-a-bridge.md)). It changes scenes alone, and no judgement.

**Cost.** A third witness counts from the end of its round, up to 100 ms later. In the three runs, 70.7, 46.4 and 46.2% of objects are verified, against 70.8, 46.8 and 46.6%.

**What no fix can reach.** An echo that three senders list on one spot, or a third's echo right on a ghost that two share, sends the reports of a real object. So does a person in a crowd whose third sighting is of a neighbour within the sensors' noise.

**Test.** `test_a_stray_echo_is_no_third_witness_of_a_car` in tests/live/test_parties.py.
