# JE4: a lone hider can set its own record aside

Found by a tester of G19's fix. It is no regression.

**Promise.** A single-object liar is down-weighted within 3 s.

**How it showed.** A car hides a person at 36 m. For 0.7 s in every 9 it sends blank reports from 9 m aside, and is not flagged in 15 s. Nor is it if a neighbour merely lacks one other person.

**Control.** If the blank reports give its true place, it is caught.

**Cause,** from reading the code. `Voice::lacks_any` counts a body that only its sender vouches for, so `Visibility::is_calm` fails for that very sender for 10 s.

**Fix.** A witness's trouble remembers if it all came of lacking one vehicle that nobody else lists. It then does not spoil that vehicle's own calm.

**Left.** A neighbour that lacks a known object still sets every record aside for 10 s, since dusk and fog begin so.

**Test.** `test_a_hider_cannot_set_its_own_record_aside` in tests/live/test_open_trains_and_screens.py.
