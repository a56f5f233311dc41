# KV2: two vehicles that list their neighbours twice take every other vehicle's weight

Found by a tester of the clients and connectors.

- **Promise:** colluders can deceive only where they outnumber the honest witnesses, and a steady liar is down-weighted within 3 s (docs/promises.md). Second copies of one object are merged (docs/fusion.md).
- **How it shows:** two of eight standing cars list each object twice, 0.3 m apart, as a tracker does that has not merged its camera's and its radar's tracks. The other six are nearly exact.
  From 0.3 s on, all six have `null` trust for as long as it lasts, which was a minute. Nothing is verified, no scene is marked, and a hider among them is never judged. The two keep a trust of 0.9.
  `replay` and a live cluster both show it, and so do nine honest cars against the two. It is enough that the two copy one car's body, to leave that car's misses unjudged.
  With 15 more people in view, everyone keeps a trust of 0.9, and so does the hider of a truck, which is never flagged.
  In `town.toml`, with 30% of the vehicles listing twice, none of the three liars that are otherwise caught is flagged. `diagnose` says "No faults found" in every case.
- **Control:** without the second listings, nobody has `null` trust and all nine objects are verified. With one such vehicle, nobody has `null` trust.
- **Cause,** from reading alone: the copy of a car's own body keeps a track of its own, which two witnesses see and which holds that car's sensor. `is_borne_out` in src/service/trust/blinding.cpp takes it for a second vehicle,
  though only those who also list the body see it, and five others see one car there. `blinding_of` then calls the car blinded or overlapped, and `Survey::run` judges none of its misses.
- **To repeat:** stand eight cars on an ellipse of 22 by 16 m, each listing all the rest at 10 Hz. Give two of them a copy of each object, with another id and 0.3 m further east.

**Fix.** That of [KV1](KV1-one-double-listing-frees-a-liar.md).

**Test.** `DoubleListings.ByTwoTakeNobodysWeight` in tests/region/double_listings_test.cpp, which failed without the fix. The tester's script passes.
