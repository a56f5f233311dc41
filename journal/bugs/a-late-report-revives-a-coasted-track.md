# A late report revived a track that had coasted away

`fault-simulator --seed 701363` at a993c532 had an unverified truck 7.2 m out, with an age of 0.6 s and an existence of 0.88. Later commits play another run from that seed, and pass it with the fault still there.

**Cause.** Printing each vote and each shown truck at that commit showed it. One-way cuts had kept all sightings of the truck from a region for 2 s, while it went round a bend and its track went straight on.
As the cuts healed, a backlog brought a view that was too late to vote. Its truck was 3.3 m from the track, inside the gate. So that witnesses would look for it, the track took the view's date, and nothing else.
Scenes then showed a course of 2 s ago with the age and the sigma of a fresh one.

**Fix.** The track takes the sighting's place and velocity with its date. With only that change, a993c532 passes the seed.

**Test.** `ALateReport.BringsALostTrackBackOnlyOnTheCourseThatItGives`.
