# Diagnosing a recording by votes

To tell that a vehicle's axes are wrong, one would match its objects with others', but matching needs the axes right.

Two things survive any turn or mirroring. One is range: whatever a vehicle reports at the range of another reporting
vehicle may be that vehicle, so the pair votes for an angle. Most votes are wrong and scatter. The other needs no peer:
an object's stated velocity, less the change in its offset, is the vehicle's own velocity in its objects' axes. Peers
decide where there are enough votes, as they lie in many directions. Own motion is the fallback, and on a straight road
it can't tell a mirroring from a turn, so every mistake that fits is listed.

Faults were planted in a quarter of the 500 vehicles of `scenarios/streets.toml`, for 60 s:

| planted | named |
| --- | --- |
| swapped axes, negated north, the vehicle's own axes, a turn of 8 degrees | 69 of 69 |
| a clock 0.6 s ahead | 24 of 24 |
| heading counter-clockwise from east | 15 of 16 |
| heading in radians | 10 of 17 |
| nothing | 1 of 374 accused |

The heading misses were not examined one by one. That check had too little motion for 43 of the 500, and radians equal
degrees due north.

The one accusation, and two more in runs of the town, were clock offsets of 0.19 to 0.23 s found from where others saw
the vehicle. At 4 m/s that is under a metre, which an honest position drifts by. Offsets under 0.3 s are no longer
reported from sightings.

## Faulty sensors, and a fleet of any size

The first checks said "No faults found" of a blocked sector, ranges 6% long and a sensor with no pedestrians, and blamed the
clock for a bus that measured from its bumper. All of those need a reference, so each sender is now set, twice a second,
against the objects that two of its eight nearest neighbours agree on. Using the service's tracker for that was rejected
unbuilt: it needs a map, and it corrects some of the very errors that are to be named.

For placement, five hypotheses compete in each report (none, a shift, a scale, objects given by one end, a lag), and only a
clear winner votes. A bumper and a clock both put a moving vehicle ahead of where others see it. Only a clock also
misplaces moving objects, so those decide. With no map, a miss counts only if two of the object's reporters see the sender
or are seen by it, which keeps walls and tunnels from looking like blind sectors.

Twelve kinds of sender were planted in the 120 vehicles of `scenarios/town.toml`, for 60 s, so each fault's neighbours were
often faulty too:

| planted | named, by the right check and no other |
| --- | --- |
| ranges 6% long; a 60 degree sector; no pedestrians; nothing beyond 25 m | 3 of 3; 4 of 4; 8 of 8; 3 of 3 |
| position at the bumper, with objects measured from it; from the centre | 8 of 8; 1 of 2 |
| a heading with 15 degrees of noise; swapped axes | 8 of 8; 4 of 4 |
| a clock 0.6 s ahead; times and arrivals both 0.4 s late | 9 of 9; 5 of 5 |
| thinned, at 1 Hz, or nothing | 0 of 66 accused |

The hard case is 20 s of the 300-vehicle junction with the worst sensors, where most vehicles stand. At first 25 were accused:
16 of turned axes, because a standing vehicle repeats the same chance matches, and 6 of a reference point. Voting with all
agreed objects, asking that half of them agree, and asking 3 m of a shift that isn't along the vehicle left 6.

For 60,000 vehicles, 1,000 at a time, a grid of recent senders and sparse votes took it from 12.9 s and 1.26 GB to 2.3 s and
0.17 GB. With dense bins of 16 bits it was 4.0 s and 0.76 GB. The new checks cost: the town's minute went from 1.4 s to 5.4 s.
