# L3: a very short part of a joined recording is refused

Left over from [U9](U9-joined-recording-refused-at-its-end.md).

- **How it shows:** four lines of a van follow 20 s of a fleet, and are dated at its start. `replay` refuses all four as late, and exits with 0. Ten lines are put in their place.
- **Cause:** a setback of under five lines or half a second is taken for a slow clock, and not for a join.
- **Fix:** [one rule for every recording](../recordings-out-of-order.md#one-rule). The van's lines don't alternate with anyone's, so nothing shows its clock to be wrong, and they keep their dates.
- **Test:** `test_the_shortest_part_of_a_joined_recording_is_put_in_its_place` in tests/live/test_recording_order.py.
