# VJ1: a sender with no heading and a blind region denies nothing at that range

Found by a tester of fixes, after 0.6.0. It is a regression of 354ca72d, the fix of VH2.

**Promise.** A hider is down-weighted within 3 s, and a phantom that most witnesses miss is not verified.

**How it showed.** A CPM sender gives no heading, describes an all-round sensor once a second, and declares in each message a blind region that does not hold the object. It creeps at 1 m/s, or stands with 0.2 m of noise in its fix.
As a truck's hider it was not flagged in 8 s, where it took 2.2 s. The same holds with no region, if its sensors are not one plain sector.
Before four such honest witnesses, three colluders' phantom was verified in 70 of 79 scenes, and nobody was flagged. Before that commit it was refuted, and all three were flagged in 2.7 s.

**Cause, from reading.** Any speed over 0.5 m/s ends `has_not_turned_` (VH5). `Vista::forget_bearings` then turns each blind region into a ring, though a region's bearings are those of this very message.
`reach_of` no longer falls back on what the sender's sightings span. VH2's entry gives that cost for hiders, but not for scenes.

**Fix.** `forget_bearings` cuts down only what the remembered sensors cover, and leaves this message's blind regions where they are. With VH5's fix, it is also called only once the sender has gone 1 m.

**Left.** A sender with no heading that has gone over 1 m since it described its sensors answers only for what they cover all round.

**Tests.** The two of tests/live/test_open_gateway_regions.py on senders with no heading.
