# NA8: connected cars are refuted if senders leave them out

**Found** by a tester of scenes. Of five cars that listed everything but each other, as a rule of ETSI allows, all were refuted and three were flagged.

**Cause.** A sender's own body was denied like any lone sighting.

**Fix.** A list that has no other sender in it, and lacks two or more in a good view, casts no vote against senders. They then show as unverified. Witnesses that list any sender still deny a false one.

**Cost.** Two senders with false places stay unverified, and are not refuted, by a witness that sees no real sender.

**A second fix.** Such a list still answered for a connected vehicle that two others bore out, and was flagged. Now it answers for no sender, until it lists one. A hider of a connected truck can send the same, but the truck is in the scene on its own word.
One that has listed a sender since its dossier came to the region has no such excuse.

**Left.** A list that never has two senders in a good view at once shows no rule.

**Tests.** tests/live/test_lists_without_senders.py.
