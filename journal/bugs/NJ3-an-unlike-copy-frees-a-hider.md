# NJ3: a second listing that is not quite alike still frees a hider

Found by a tester of the judge's last fixes. It is what the fix of [KV1](KV1-one-double-listing-frees-a-liar.md) leaves, and was so before that fix.

**Promise.** A vehicle that hides one truck is down-weighted within 3 s (B9).

**How it showed.** One of six vehicles lists a truck twice, 0.8 m apart, and calls the copy a car. Another hides the truck for 15 s, and its trust never falls below 0.6, in two runs on three nodes. The copier keeps 0.9.
In `replay` it is so too if the copy is 13.5 m long instead of 10 m, is turned by 40 degrees, or has a speed of 3.2 m/s.

**Control.** With an exact copy the hider is flagged in 2.3 s.

**Cause,** from reading. `are_one_vehicle` in src/service/tracker/repeats.cpp knows only like copies. Any other keeps a track, which is doubtful matter that covers the truck, as in KV1. What lies on an object should cast no shadow over it.

**To repeat.** Stand six cars on a ring of 20 m round the truck, each listing all the rest at 10 Hz. From 5 s, leave the truck out of one list.

**Fix.** A vehicle that only one sender lists, within 1.7 m of an object's centre, hides none of that object. The tester's script passes.

**Test.** `DoubleListings.NorDoesACopyOfAnotherClass` in tests/region/double_listings_test.cpp, which failed without the fix.
