# WK14: Python's `None` puts an object at 0 m

Found by a tester of 0.7.0, whose figures these are. The tester's case still shows it in 0.8.0.

**How it shows.** `submit` takes `Detection(None, 20)` with no error, and scenes show the object 0 m east of its sender. A NaN is refused.

**Cause, from reading 0.7.0.** `_filled` passes over each `None`, even in a field that has no default.

**Fix.** It is not fixed.

**Test.** `test_python_takes_none_only_for_a_field_that_has_a_default` in tests/live/test_open_misread_fields.py, which is expected to fail.
