# V4: a copied Python scene read freed memory

Found by a tester of 0.4.0.

- **How it showed:** `copy.copy(scene)` said that it was fresh 3 s after the original was dropped.
- **Cause:** the library's memory was freed with the first object, and the copy shared its pointer.
- **Fix:** a handle owns the pointer, and every copy shares the handle. `Client` has one too.
- **Test:** `test_a_copy_of_a_scene_outlives_the_original` in tests/live/test_client_process.py.
