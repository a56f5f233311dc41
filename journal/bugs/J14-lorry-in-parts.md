# J14: those that list a lorry whole are flagged

Found by a tester of 0.4.0.

**How it showed.** Two of five cars listed it as tractor and trailer.

**Cause.** Parts that come first get a track each, and nothing spreads a whole box over two tracks, so it is called resized.

**Fix.** A long box stands for the tracks inside it that are in line, move alike and are within 1.2 m of each other. It is judged against the box round them all
(`fusion/wholes.h`). The same holds for a connected lorry's own body, and a tractor need not list a trailer that touches it. The scene may show the parts as two objects.

**Test.** `test_a_lorry_that_some_list_in_parts`, `test_a_tractor_that_does_not_list_its_trailer` and `test_a_hider_that_stretches_a_bus_over_the_next_in_its_queue` in `tests/live/test_matching.py`.
