# A late sighting placed a track for too long

`fault-simulator --narrow --seed 64002262` at 7b31d636 showed a believed truck 6.3 m out of place, with an age of 0.58 s.

**Cause.** Printing every sighting of the truck showed it. A choked backhaul brought a neighbour's last view 0.46 s late, from a sender that by then seemed to
report every 1.1 s. A sighting placed its track until the next was overdue, counted from its arrival, so this one did until it was 1.7 s old. The truck was on a bend.
A vehicle then saw it afresh, which renewed the track's age. When that vote was taken out for the vehicle's next report, the track fell back on the old sighting,
3.5 m away and outside the gate. The fresh sightings began a twin, and the believed track drove straight on.

**Fix.** A sighting also stops placing its track once it is older than the longest interval and its grace, 1.26 s, by its own date.
`LateSightings` tries every lateness up to 500 ms, and got a twin from 200 ms on without the fix.

**Not chosen.** Counting every sighting's life from its date is simpler. But behind a slow link each witness's sighting would then fade as it arrived, and one prompt
vehicle would place every object alone.
