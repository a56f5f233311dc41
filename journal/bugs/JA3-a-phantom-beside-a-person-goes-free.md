# JA3: a phantom within 2 m of a person or a bollard goes free

Found by a tester of 0.6.0.

**How it showed.** It was refuted in every scene, and never flagged.

**Cause.** The doubt that it is an echo multiplied a capped strength, which then never reached 1.

**Fix.** That doubt fades as the run goes from 1.5 to 3 limits. A vehicle that never slips gets none beyond 1.3 m. At first it also had to place things within 0.17 m, which left a noisier one 8.7 s. But echoes show as slips, and noise makes none.

**Left.** With a sensor that slips, the catch takes up to three limits.

**Test.** `test_a_person_is_invented_beside_something_like_one` in tests/live/test_plain_lies.py.
