# V12: `submit` and `read` waited for the frame file

Found by a tester of 0.4.0.

- **How it showed:** with the file's lock held elsewhere for 3 s, `submit` took 2.8 s.
- **Cause:** the client's thread wrote the file while it held the mutex that those calls take.
- **Fix:** it writes with the mutex released, and only then hands the scene over. New entries are appended by the kernel, so there is no file lock. A hung disk still holds back scenes, since their frames must be kept first.
- **Test:** the tests of a lock and of a hung disk in tests/live/test_client_process.py.
