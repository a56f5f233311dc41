# AU7: the inventor of a walking thing of no class goes free

Found by a tester of 0.7.0.

**How it shows.** A vehicle invents a thing of a person's size that walks before four witnesses, and calls it `unknown`. It keeps its weight and is not flagged. If it calls the thing a pedestrian, it is caught.

**Cause, as read.** `find_phantom` in judge/findings.cpp passes over a small thing of no class, since honest sensors list such clutter. It does not ask whether the thing moves.

**Not fixed.**

**Test.** `test_the_inventor_of_a_walking_thing_of_no_class_is_caught` in tests/live/test_open_excused_liars.py, which is expected to fail. Its control passes.
