# TV6: as a Python program ends, a kept scene reads freed memory and turns fresh again

Found by a tester of 0.4.0.

- **Promise:** a scene that the application keeps turns stale in its hands, and scenes stay valid.
- **How it showed:** a program registers an `atexit` handler before it opens its client. The handler reads new scenes, and then asks the age of ones that it has kept for over a second. One gives 0.01 s, the age of a new scene.
- **How often:** 3 runs of 3.
- **Control:** the same function, called just before the exit, gives over a second.
- **Cause:** `Scene.__init__` in src/vehicle/bindings/python/harborline/__init__.py leaves `atexit` on for its `weakref.finalize`, as `Client` does not. So living scenes are freed before earlier handlers run, and new scenes reuse the memory. By reading, daemon threads are exposed too.
- **Fix:** nothing is freed at exit.
- **Test:** `test_a_kept_scene_stays_old_while_the_program_ends` in tests/live/test_client_library.py.
