# Should metres of error of position cost weight, and not the record?

This is the open bug MF1. Where satellites' signals bounce, 54 of 274 and 50 of 198 drives of 100 s were accused, and 87 of those 104 with no flag. They stood at a red light 3 to 6 m out of place, were lost for over 15 s, and their broad Beta fell.

A vehicle that stays lost has no weight, so it gains nothing by staying so. What a liar could gain by is ducking in and out, and that takes jumps.
So an error that one shift of under 15 m explains costs the record only as it begins, and only if the position jumped. Anything else counts as before.

On the first of those drives for each generator, that left 4 of 137 and 2 of 82, all with a flag. The price: one that feigns a steady error of position has `null` trust and is never down-weighted, and 12% of honest entries have no weight there.

**It was reverted.** Three tests demand that a liar which feigns such an error runs out of time, and it no longer did. So these honest vehicles are still down-weighted. A cure must judge the mended report, so that a lost liar is caught by its lie.

Not tried: letting alignment correct more than 2.2 m. It would keep these vehicles as witnesses, but a queue has a car every 6 m.
