# VC5: an enrolled sender's far objects are dropped with no mark while it warms up

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** An object is never silently dropped. A report keeps the objects within 600 m.

**How it showed.** A bound sender with a range of 290 m lists a truck at 270 m. Its objects name a sensor that it never describes. The truck was missing from 52 scenes, none marked, in every run. At 240 m, or in an SDSM, it is in all.

**Cause, from reading.** Since the fix of GA4 a newcomer goes as unbound, as all do again when their gateway restarts. `Rumours::hear` erases claims beyond 250 m, and does not set `lacks_until_` for them.

**Fix.** The gateway has the scenes that such a list reaches [marked](GA24-strangers-beyond-the-limit.md) during the warm-up. The far objects are still not shown then.

**Test.** `test_a_far_object_of_a_newly_heard_sender_is_shown` in tests/live/test_open_gateway_lists.py.
