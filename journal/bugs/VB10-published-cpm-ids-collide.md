# VB10: in a large city, objects in published CPMs change ids and take others'

Found by a tester of the clients, in 0.6.0.

**Promise.** An object keeps its id across frames.

**How it showed.** In a city of 120 regions, 20 cars stand while 481 brief objects come and go. Then 20 people arrive, and the cars leave. In the published CPMs, 9 of the standing people changed their
ids, and 9 ids named first a car and then a person, in 3 runs of 3. None changed in the JSON scenes, or in a city of two regions.

**Cause, from reading.** `cpm_object_of` in broadcast/forms.cpp keeps an id's low 16 bits, of which seven are then the region's number. So ids come round every 512 tracks, and sooner in a larger city.
A clash is settled anew in each frame, by taking the next free id.

**Fix.** A CPM's id is the scene's modulo the prime 65,521, so a region's come round only after that many tracks.

**Test.** `AScenesCpm.GivesARegionsLaterObjectsIdsOfTheirOwn`.
