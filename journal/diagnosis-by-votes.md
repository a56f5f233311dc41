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
