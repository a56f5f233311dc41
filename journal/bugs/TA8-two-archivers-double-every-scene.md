# TA8: two archivers double every scene

Found in 0.6.0 by a tester of the operator's tools.

**How it showed.** A second `archive keep` on one file was accepted, and `show` gave each scene twice.

**Cause.** The writer took no lock.

**Fix.** It holds a lock on the file.

**Test.** `test_a_second_keeper_of_one_file_is_refused` in `tests/live/test_archive.py`.
