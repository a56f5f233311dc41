# KV1: one vehicle that lists an object twice frees the liar that hides or moves it

Found by a tester of the clients and connectors.

- **Promise:** a steady single-object liar is down-weighted within 3 s, and one adversary can't get a second liar caught 2 s later (docs/promises.md, docs/adversary.md).
- **How it shows:** five standing cars, with sensors good to 0.1 m, see a truck in the open. One lists it twice, 0.8 m apart, as a tracker does that has not merged its camera's and its radar's tracks.
  Another hides it from 5 s on. After 55 s the hider has no flag and a trust of 0.8, while scenes show the truck as verified. A car that is moved by 4 m goes free in the same way, with a trust of 0.9.
  `replay` and a live cluster both show it, and so do seven witnesses, and traffic at 8 m/s. The hider also goes free if the vehicle that lists twice is of its own group, or is itself flagged.
  With a gap of 0 to 0.3 m it is caught in time in some runs, and late or never in others. In `town.toml`, seven such vehicles of 70 free one of the three liars that are otherwise caught.
- **Control:** without the second listing, both liars are flagged after 2.2 s.
- **Cause,** from reading alone: the second listing keeps a track of its own, since a report listed both. Nobody votes against that track, so `matter_of` in src/service/trust/occluders.cpp makes it doubtful matter, whatever its sender's weight.
  It covers the real truck, and `miss_of` in survey.cpp then finds no plain view. For the moved car, the copy is probably the rival of `apartness` or `suits_another` in findings.cpp.
- **To repeat:** stand five cars on an ellipse of 22 by 16 m round a 10 m truck, each listing all the rest at 10 Hz. Give one a copy of the truck, with another id and 0.8 m further along. From 5 s, leave the truck out of another's list.

**Fix.** Two like vehicles can't stand on the same ground. So a report's second listing there starts no track, and does not keep two tracks from merging (src/service/tracker/repeats.cpp). People, riders, a sender's own body and places with two levels are exempt.

**What failed.** With that rule alone, a car that was moved onto its neighbour had no track, and the simulator's moved cars fell to 93.6% in 3 s. So the copy keeps its track if the report lacks a like, witnessed vehicle within 6.5 m.
With that, all four generators gave the same counts of catches and of accused vehicles as before, on seed 8100000.

**Test.** `DoubleListings` in tests/region/double_listings_test.cpp, which failed without the fix. The tester's script passes.
