# VH6: a thinned sender is flagged for losing one part of three lists

Found by a tester of the clients and connectors, after 0.6.0.

**Promise.** While gaps in a thinned sender's messages may explain its misses, it gets no flag. A list that may lack a part denies nothing.

**How it showed.** A thinned sender's standing objects fall due together, and take two unnumbered CPMs. The one with a truck is lost three times in a row, and the sender was flagged. If both are lost, even five times, it is not.

**Cause, from reading.** The other part arrives, so the node sees no gap. `Parts::conclude` can excuse only that list, but a thinned sender's lost listing is missed by all its lists of the next second. Nothing sets `follows_loss`.
A hider could send the same, so it may have to go as GW2 does, with no weight and no flag.

**Test.** `test_a_thinned_sender_that_loses_a_part_of_three_lists_is_not_flagged` in tests/live/test_open_gateway_excuses.py, which is expected to fail.

Open. A gateway's word of loss would not be enough, since a node heeds it only after a gap in the dates.

The quotas above have since given way to [one rule](../only-a-whole-list-convicts.md), and the expected failures of this cause to plain tests.
