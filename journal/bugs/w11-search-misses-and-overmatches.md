# W11: search missed exact and accented names, and took v100 for v10

Found by a tester of 0.4.0.

**How it showed.** `bus-7` was lost among 25 names like `airbus-700`, and "émile" did not find "Émile".

**Cause.** The server kept the first 20 matches in byte order, and folded only ASCII. The page matched any part of a number.

**Fix.** The server folds names as enrolment does, and keeps the shortest matches. On the page, a word that ends in a digit must end a number.

**Test.** `test_a_search_finds_the_name_that_was_typed_and_no_longer_number` in `tests/live/test_console_page.py`.
