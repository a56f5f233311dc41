# W6: the list lost its search on a reload, and its place on a change of tab

Found by a tester of 0.4.0.

**How it showed.** A reload on a flag's page lost the search. Coming back from another tab scrolled to the flag last opened.

**Cause.** The search and place were only in memory, and focusing the current flag undid the scroll.

**Fix.** The tab stores both. The list scrolls to the current flag only if that has changed since it was left.

**Test.** `test_the_list_keeps_its_search_and_place_through_another_tab_and_a_reload` in `tests/live/test_console_page.py`.
