# Counting both sides of a false account

**The problem** (Q7, and what was open of KV5). Two cars gave a truck as 16.5 m long, and two that came later gave its true 10 m. The later two were flagged and held at 5.3 s.

**Cause.** The judge knew the witnesses only as sums. Two flags, `size_is_disputed` and `axis_is_disputed`, compared the count that agreed with the mean against the count of givers, and left out the accused. So two against two read as two against one.
Velocity, class and place had no such check at all.

| option | what it gives |
| --- | --- |
| Add the accused to the two flags | Not built. A vote's `agrees` bit allows a stretch of 0.52, and the judge convicts from 0.31, so sides of 10 and 15 m all "agree". It covers two fields of five |
| Scan every voter when a finding is made | Not built. One liar could make 255 findings a report, and each would scan the region |
| **List each witness's account once a round, and count heads** | The even split blames nobody on any of the five fields, in any order of arrival |

**The rule** (`trust/sides.cpp`). The judge's own measure of the accused's error is applied to each account. A witness is against the accused if it is under half as far from the reference. Any other giver is for the accused, and one that gives no such field has no say.
Short of a strict majority the finding has no pace, so it neither convicts nor clears. The two flags are gone. The same accounts decide [which fields are borne out](fields-that-are-borne-out.md).

**Two that move a car alike.** Their box hides the real car from each other, so the accomplice cast no miss, and one of a tie was flagged as a hider at 4.4 s. Those that share a like sighting nearby, and of whom none lists both, now count with the one that misses.

**The mean must follow the majority.** A size's weights were turned into a median's while most gainsaid the mean. With two giving feet against three, that swung between 10 and 12.4 m for the whole run, and neither liar was caught.
Votes are now compared with the box that most bear out, whenever the mean is not that box. Both liars are caught in 2.9 s, and the iterated median is left only for headings.
Comparing with that box always, and not only then, was tried in a working copy. It changed weights in honest traffic for no gain.

**Wrong guess.** Counting every witness of the moved sighting's own track for the accused lost one moved car of 68 on flatland: a witness that lists both objects is no seconder. Leaving those out won it back.

**Tests.** tests/live/test_fields.py, and the even split of tests/live/test_first_word_on_a_shape.py.
