# J12: one liar frames another by a field that the rest leave out

Found by a tester of 0.4.0.

**How it showed.** A liar called a bin a truck, and a car that lists no clutter was flagged for hiding it. A liar turned a truck, and the only other giver of headings was flagged.

**Cause.** Two witnesses had to see the object, but one was enough to give its class or heading.

**Fix.** Each field needs two witnesses that agree. See [Doubt and hearsay](../doubt-and-hearsay.md). The scene still shows the only class that is named, unless three name none.

**Test.** `test_one_vehicle_cannot_bind_another_to_list_clutter` and `test_the_only_other_giver_of_a_field_is_not_judged_by_one_vehicle` in `tests/live/test_doubt.py`.
