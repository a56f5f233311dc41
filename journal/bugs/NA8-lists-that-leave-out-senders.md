# NA8: connected cars are refuted if senders leave them out

**Found** by a tester of scenes. Of five cars that listed everything but each other, as a rule of ETSI allows, all were refuted and three were flagged.

**Cause.** A sender's own body was denied like any lone sighting.

**Fix.** A list that has no other sender in it, and lacks two or more in a good view, casts no vote against senders. They then show as unverified. Witnesses that list any sender still deny a false one.

**Cost.** Two senders with false places stay unverified, and are not refuted, by a witness that sees no real sender.

**Left.** Such a list still answers for a connected vehicle that two others bear out, since a hider of that vehicle sends the same.

**Test.** `test_cars_that_leave_each_other_out_are_not_refuted`.
