# CK5: with clerks, a lone fast car with no velocity has one more id

Found by forcing clerks on the tests of `replay` ([crowds](../crowds.md)), and given a test in a review of the known issues.

**How it shows.** One sensor lists a car at 40 m/s, with neither an id nor a velocity. With one engine the car has two ids. With three it has three, for four sensors' names of six. At 30 m/s it has one in every case.

**Cause,** from reading. Only the engine that judges a sender joins its first two sightings, and scenes come from the chief.

**Fix.** A view already names the track and gives the velocity that its holder derived. A track that has no velocity now keeps a sighting of its id that came from it at that velocity. Neighbours gain the same.

**Test.** `Clerks.GiveALoneFastCarNoMoreIdsThanOneEngineDoes`, for all six names.
