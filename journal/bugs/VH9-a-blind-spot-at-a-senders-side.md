# VH9: a sender is flagged for a person in the blind spot that it declares at its side

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and for no other. A perception region of low confidence takes from it. Honest vehicles are not flagged.

**How it showed.** An honest car declares that it can't perceive within 6 m, by a perception region or by a gap between its sensors' shapes. It stops listing a person who is 4.5 m to its side, and is flagged in 2.3 s. If the blind spot reaches 12 m, it is not.
A person between two such cars is refuted, so that no published CPM has her, and the vehicle that sees her is flagged.

**Cause, from reading.** `Outlook::reaches_m` asks nothing of the ground within `near_m`, which is 8 m from a car's centre and 15 m from an articulated bus's. So the sector is whole, `has_more` is false, and no ground is sent. But the judge counts misses from 1 m.

**Fix.** A gap, blind region or group beside the sender now makes the gateway send the ground, and that near the judge goes by the ground alone, or by an enrolled range. A message with regions and no sensors keeps the gaps that were last described.
The sector still passes over such gaps. Cutting it there was not tried: sensors at a car's ends would leave a node of 0.6.0 no sector at all.

**Cost.** A sender can declare ground beside it blind, as it could any other. More reports carry their ground. A node of 0.6.0 goes by the sector, and so still has the bug.

**Tests.** Those of tests/live/test_open_gateway_blind_spots.py. tests/live/test_gateway_near_ground.py shows that a hider close by, outside the blind spot, is still caught.
