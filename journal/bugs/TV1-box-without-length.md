# TV1: a box with no length loses its width and height

Found by a tester of 0.4.0.

- **Promise:** each of an object's length, width and height defaults to its class's by itself (docs/file-formats.md, and the C header's "Zero takes its class's").
- **How it showed:** three vehicles list an object of unknown class as 4 m wide and 2.5 m high, with no length, as a sensor that sees only its face would. In `replay` it is verified as 1 m wide and 1 m high, with no warning.
- **How often:** 3 runs of 3.
- **Control:** with a length of 1 m, which is its class's, the scene has 4 m and 2.5 m.
- **Cause:** `box_of` in src/service/tracker/view.cpp gives an empty size unless there is a length. By reading, live nodes and the sender's own size go the same way.
- **Fix:** such a box keeps its sides, and its class gives the length. It has a fiftieth of a whole box's weight and bears out no size, so nobody is judged by that length.
- **Test:** `test_a_box_keeps_the_width_and_height_that_every_witness_gives` in tests/live/test_rules_scenes.py.
