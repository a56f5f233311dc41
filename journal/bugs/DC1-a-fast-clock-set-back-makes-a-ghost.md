# DC1: a fast clock that is set back puts a ghost ahead of each moving object

Found by a tester of the last changes. It is new with the fix of [BK5](BK5-a-first-scene-without-the-believed-track.md): 576abd6's parent does not show it.

**The promise.** A fresh scene that is not marked is right, and no promise depends on the time of day.

**How it showed.** There is no fault in any node. An honest vehicle's reports are dated 6 s ahead, and its clock is set back by 0.4 s. A truck that drives at 20 m/s is then shown twice to a bystander,
once in its place and once, unverified, 8 m ahead. The scenes are fresh and have no mark. It lasts one or two scenes at 10 Hz, and about 0.9 s where four senders at 1 Hz step together.
Of 140 scenes with four steps, 5 and 6 were wrong at 10 Hz, and 22 at 1 Hz. With no step, or before the fix, none was. Nobody was flagged.

**Cause.** `delay_behind` can't tell a step of 150 to 500 ms from a delay. It ages the first report whose date passes the last judged one by the step, so that its objects are moved on by that much and begin new tracks.
The fix's cost names only the refusals after a larger step.

**To repeat.** Drive one vehicle beside a truck at 20 m/s, with `Report(time.time() + offset, ...)`. Begin with an offset of 6, take 0.4 off it every 4 s, and count the trucks in another vehicle's scenes.
Three parked vehicles with right clocks stand far off.

**Fix.** At 1 Hz a step and a delay give the same dates at the same times, so only the report's contents can tell them apart. Where `delay_behind` finds a delay, the report's claims are compared with the tracks
at both instants (tracker/timing.cpp). It is taken to be prompt if they fit clearly better so. The sender's own body and its own earlier sightings count, so one vehicle and one moving thing are enough.
That also ends the refusals after a step of over half a second, wherever something moves.

**Limit.** If the sender stands, nothing that is tracked moves, and a moving object first appears in that very report, nothing tells the two apart. The delay is believed then, as the commoner.

**Cost.** Only a report in which `delay_behind` finds a delay pays, with two searches of the table for each claim.

**Tests.** `LoneFastClock` in tests/region/guessed_ages_test.cpp has three rates and three steps. Eight of the nine fail without the fix. It has the same nine as delays too, which pass with BK5's own `FastClocks`.
