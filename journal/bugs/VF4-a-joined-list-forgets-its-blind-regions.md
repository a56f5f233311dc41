# VF4: a sender is flagged for a truck in the blind region that its list's first CPM declares

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A perception region of low confidence takes from the ground that a sender answers for, unnumbered CPMs of one date are one list, and honest vehicles are not flagged.

**How it showed.** Each list of an honest sender takes two unnumbered CPMs. The first has its sensors and a blind region round a truck that it can't see. It was flagged for hiding the truck in 2.2 s. With the region in both messages it is not.

**Cause, from reading.** `translate_cpm` makes a report of each part by itself, and `Parts::join` keeps only the objects of the earlier ones. The range and the ground are the last part's, for which `read_regions` has only the remembered sensors. Numbered segments are joined before they are read.

**Fix.** An unnumbered CPM is read with the sensors and regions of the earlier ones of its date. A new sensor that one part names holds for the whole list.

**Test.** `test_a_blind_region_in_the_first_of_two_cpms_excuses_a_miss` in tests/live/test_open_gateway_parts.py.
