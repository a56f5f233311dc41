# V19: closing a client in a forked child hung

Found by a tester of 0.4.0.

- **How it showed:** a child that only left its parent's `with Client(...)` never ended.
- **Cause:** the child has none of the client's threads, and destroyed a condition variable that still counted one as a waiter.
- **Fix:** a client knows which process opened it. In any other, `submit` and `read` give an error that says so, and closing touches nothing.
- **Test:** `test_a_forked_child_is_refused_its_parents_client_and_can_close_it` in tests/live/test_client_process.py.
