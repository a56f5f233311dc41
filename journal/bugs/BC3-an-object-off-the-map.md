# BC3: an object over 1 km from every road was dropped unmarked

Suspected by a tester, from reading the code, and shown in a region's test.

**The promise.** Every object in a report appears in the scenes of the leader that answered it, or they are marked.

**How it showed.** A vehicle 990 m from its road listed a pedestrian at 1,006 m or beyond. It got whole scenes without her.

**Cause.** A vehicle is served within 1 km of a road, and scenes end there too, but its sensors see further.

**Fix.** Such a report marks its own segment's scenes truncated, as when a scene has no room. No other scene covers the place, so none is marked. Drawing the areas 850 m further out would
show her, and would give every region at the city's edge more neighbours.

**Cost.** One comparison for each object. A vehicle that stands hundreds of metres outside the city can keep one segment marked.

**Test.** `AnObjectThatIsTooFarFromEveryRoadToShowMarksItsVehiclesScene` in tests/region/reach_test.cpp.
