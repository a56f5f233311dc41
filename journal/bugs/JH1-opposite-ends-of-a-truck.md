# JH1: honest vehicles that list opposite ends of one truck are flagged

A lead that a tester left, which we reproduced.

**How it showed.** We drew 200 streets round a standing truck of 8 to 16.5 m. One to four vehicles at each end list a box of 2.5 m to half its length there, and up to two beside it list it whole. In 74 of them somebody was accused.

**Cause.** A short box at one end was an honest guess only against witnesses of the whole. Where the witnesses themselves give one end, that box was taken for a measured truck.
So a vehicle at the other end had hidden it and invented another, and one that listed the whole had resized it. That one also answered for the cars that the rest of the truck hid from it.

**Fix.** `match_end`: a box of a truck or bus that is at least 2.2 m wide and under 4.5 m long is an end. A report that lists another end in line, or a whole box that holds it, does not miss it. The first form also let the whole box cast its shadow, and took any end in line, which freed liars (RW1, RW2).
Witnesses of a whole truck deny a stray end as before.

**What failed.** Forgiving the length alone in `size_error` left the shadow short, and in six of the streets a whole lister was flagged for what stood behind the truck.
A bound of 5.25 m that also took boxes with no class left 11 streets with an accusation. But it takes in terminal tractors and handlers, which a liar could then stretch, or hide in a queue. We kept the narrow one.

**Left.** With that first form, 31 of the 200 streets still accused somebody. In all of them the ends were 5 m or longer, or had no class. The shadow is now short again, and the streets were not counted since. A liar among whole short trucks sends the same reports.
A real special vehicle of an end's size can be stretched to 19 m with no flag, or hidden by one that lists a nearer one in line with it.

**Second fix.** An end is now told by where its witnesses stand: see [A sighting with two readings](../a-sighting-with-two-readings.md).

**Tests.** tests/live/test_ends_of_trucks.py, and `test_a_lie_about_a_short_wide_truck_is_caught` in tests/live/test_open_remainders.py.
