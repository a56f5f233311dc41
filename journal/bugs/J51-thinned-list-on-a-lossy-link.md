# J51: a thinned sender on a lossy link is flagged

Found by a tester of 0.4.0.

**How it showed.** One report in ten was lost, and it was flagged for hiding.

**Cause, from reading.** A sighting lapses even if the report that renewed it never came, and the accounts for lies in pieces add those seconds up.

**Fix.** `LostListings` (tracker/unheard.h) notes a gap in a thinned sender's reports. An object that was due in that gap is excused until it is due again, at most twice in a row.
It gets no vote meanwhile.

**Cost.** A thinned hider that withholds just those reports is caught up to 2 s later. The node can't tell that from loss: at one report in ten, an honest sender loses two
listings of an object in a row about every 100 s.

**Tried since.** With no lost listing excused, the honest sender of the first test is flagged again. With one in a row, that test passes, and 24 hours of a thinned town that loses a tenth of its reports
give 6 flags, as with two. That would halve the hider's gain and not end it, and it was not measured for one lossy sender among good links, so two stands.
With none excused that town gives only 1 flag. The cause was not traced: the make may then be learnt to miss more, which lengthens everyone's limits.

**Tests.** `test_a_thinned_sender_on_a_lossy_link` in tests/live/test_honest_senders.py, and the two `test_a_thinned_hider_…` tests in tests/live/test_motion.py. The last case asks for the loss of weight in 3 s, and is expected to fail.
