# FA5: a sighting of a tram's end is missing from its sender's scenes

Found by a review of 0.6.0.

**How it showed.** A car listed the near end of a tram whose centre was in another segment. None of 70 unmarked scenes had it.

**Cause.** The tram's box stood for the sighting, and the scene then left the box out by its centre.

**Fix.** That of [FA4](FA4-a-train-on-the-crossing.md). Both rules now go by the box that is shown.

**Test.** `test_a_tram_whose_end_a_vehicle_lists_is_in_that_vehicles_scenes` in tests/live/test_long_boxes.py.
