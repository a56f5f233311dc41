# CA3: a page loses its flag when the name is published

Found in 0.6.0 by a tester of the console.

**How it showed.** After `publish` and Confirm, the page kept the old state and offered Confirm again.

**Cause.** The flag's id changed with its vehicle's name. The list followed that, and the open page did not.

**Fix.** The page moves to the new id, with any reason that was typed.

**Test.** `test_an_open_page_follows_its_flag_when_the_vehicles_name_is_published` in `tests/live/test_console_truth.py`.
