# TV8: the Python client's `read` ignores Ctrl-C until its time-out

Found by a tester of 0.4.0.

- **Promise:** none outright. It is a hang in plain use, whenever no scene comes.
- **How it showed:** a program in `client.read(timeout=60)` is sent SIGINT, and is still running 3 s later.
- **How often:** 3 runs of 3.
- **Control:** with a time-out of 0.1 s in a loop it ends.
- **Cause:** `Client.read` in src/vehicle/bindings/python/harborline/__init__.py waits in one call of `hl_read`, and Python runs no signal handler until that returns.
- **Fix:** it waits 0.1 s at a time.
- **Test:** `test_ctrl_c_ends_a_read` in tests/live/test_client_library.py.
