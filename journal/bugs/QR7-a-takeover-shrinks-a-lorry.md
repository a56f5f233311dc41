# QR7: a takeover shrinks a lorry on one vehicle's word

Found by a tester of 0.7.0.

**How it shows.** Three cars bear out a lorry of 18 m. Two leave, and the third comes to list only 5 m of it. Scenes keep 18 m until the leader changes, and have 5 m from then on.

**Cause, as read.** A track's `agreed_size` is not saved.

**Not fixed.**

**Test.** `test_a_takeover_shrinks_no_lorry_on_one_vehicles_word` in tests/live/test_open_unsaved_shapes.py, which is expected to fail. Its control passes.
