# AV7: a truck that its witnesses give a score under 0.5 can be hidden for good

Found by a tester of the clients and connectors.

- **Promise:** a vehicle that steadily hides an object is caught within 3 s, while two independent honest vehicles see the place clearly (promise 5). `confidence` is "the detector's score", from 0 to 1 (docs/file-formats.md).
  `min_confidence` is "the least confidence that it may claim" (docs/deploying.md). No page says that a lower score counts for less.
- **How it shows:** four standing cars see a truck in the open, and give it a confidence of 0.45. After 3 s one stops listing it. 17 s later the truck is still `verified` on the word of the other three, and the hider has no flag and a trust of 0.9.
  With every score in `town.toml` set to 0.3, neither hidden truck nor the moved car is ever caught, and `diagnose` finds no fault. It takes no fault, and shows every time.
- **Control:** with a confidence of 0.5 the hider is flagged and held.
- **Cause:** `place_report` in src/service/tracker/view.cpp does not raise a score to `min_confidence`, but takes the sighting for not `sure`. `is_witnessed` in src/service/trust/survey.h needs two sure sightings, and scenes need none. So raising `min_confidence` at enrolment,
  which reads like a stricter profile, takes more of that fleet's sightings out of the evidence.
- **To repeat:** as above, with the cars 15 m apart and listing each other, and the truck 14 m to the side.

**Fix.** A low score marks an object that a sensor has lost and only carries on, which is brief. So a sighting counts once it has been listed with a low score for 0.55 s (`outlast_doubt`).
On 80 drives of the simulator the same number of honest vehicles were accused. **The cost** is that a lie that begins as such an object comes into view is caught that much later.

**Test.** `test_witnesses_that_give_a_truck_a_low_score_catch_its_hider` in `tests/live/test_stated_fields.py`.
