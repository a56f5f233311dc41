# EV9: a change of leader gets honest cars in a queue flagged, and held, for moving a car

Found by a tester of the clients and connectors.

**How it showed.** `drive` played 30 s of Bologna's SUMO traffic, with about 180 vehicles. With nodes killed, paused or restarted by SIGTERM, 3 to 5 honest vehicles were flagged
in each of 8 runs, and so were 5 after three `publish --sensor-model`. Nearly all were `altered car`, in standing queues, 2 to 5 s after a change of leader. `replay` flagged none.
Live runs with no fault flagged none or one. In the one log that was examined, that flag followed a new cluster's own handover.

With exact standing cars on three nodes, restarting each by SIGTERM flagged 8 of 8 such vehicles, twice, and some were held. With no restart none was flagged.
Nor was one whose neighbour A is seen by the witnesses too. In `replay`, 3 s of silence from the vehicle alone flags it as well, and 2 s does not. Crossing a boundary does not.

**Promise.** "No fault gets an honest vehicle flagged or down-weighted" (D3), and a restart "never makes an answer wrong" (F1).

**Cause.** For 0.25 s after a takeover, `Finder::forgotten_` makes every miss count as `vanished`, and `find_moves` takes every lone sighting for a new one. A car that the vehicle has never seen, and a neighbour
that only it has always seen, are then one car that has jumped. `jump_of` and `went_on` keep that sudden run going for as long as both stand, since the neighbour's track seems no older than the run.
In traffic, the evidence also showed runs that went on with no sighting at all, through `lists_its_like_near`.

**To repeat.** The vehicle stands at (0, 0), and witnesses at (9, -14), (16, -16) and (21, -20), all heading east. Cars stand at (6, 0), (-15, -8) and (35, -9), with B at (12, 0) and A at (12, 3.2).
The vehicle lists all but B, which is behind the car in front. The witnesses list all but A, which is behind B. After 6 s, restart the leader, and read `flags list` 5 s later.

**Fix.** The guess is replaced by a record. The dossier keeps the places of the nearby objects that the vehicle listed in its last judged report (`LastList`). A new leader takes a miss for a vanishing, and a sighting for a new one, only by that.
The tester's scripts then flag nobody in the queue, live or after a gap in `replay`. One more script still flags a vehicle that never lists a car 35 m ahead with nothing in the way, which is what a hider does.

**Tried.** Keeping the tracks' ids failed `Judge.ComesToTheSameTrustThroughTakeoversAtAnyReports`, since an outage may renumber tracks. Without the guess, a run under way also lost its first report at each new leader, so that is now counted by itself.

**Cost.** Two bytes in a dossier for each object within 56 m, in every round.

**Tests.** `LastList` in tests/fusion/last_list_test.cpp. The two cases of the queue failed without the fix, and the rest guard what it could break.
The takeover test above began with empty lists, and then gave looks that claimed to have been listed just before. Its looks now claim that only once the truck has been listed. A first change, which began with the truck listed, hid GT4.
