# CA6: the past passes for live

Found in 0.6.0 by a tester of the console.

**How it showed.** One grey word marked the past, and live pins and colours were drawn on it. At 1280 by 800, a hole's note covered the slider.

**Cause.** Only the scene layer knew of the slider, and the two cards had fixed places.

**Fix.** The past has a frame, no pins and no colours of health. The note lies below the slider in one column.

**Test.** `test_the_past_has_no_live_pins_and_no_note_covers_the_way_back` in `tests/live/test_console_truth.py`.
