# VH9: a sender is flagged for a person in the blind spot that it declares at its side

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** A sender answers for the ground that its sensors' shapes cover, and for no other. A perception region of low confidence takes from it. Honest vehicles are not flagged.

**How it showed.** An honest car declares that it can't perceive within 6 m, by a perception region or by a gap between its sensors' shapes. It stops listing a person who is 4.5 m to its side, and is flagged in 2.3 s. If the blind spot reaches 12 m, it is not.
A person between two such cars is refuted, so that no published CPM has her, and the vehicle that sees her is flagged.

**Cause, from reading.** `Outlook::reaches_m` asks nothing of the ground within `near_m`, which is 8 m from a car's centre and 15 m from an articulated bus's. So the sector is whole, `has_more` is false, and no ground is sent. But the judge counts misses from 1 m.

**Tests.** Those of tests/live/test_open_gateway_blind_spots.py, which are expected to fail.

Open.
