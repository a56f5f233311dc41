# A second reading of the changed tests

A reader who wrote none of the changes went through each test, referee and limit that was changed or deleted. Nothing was built or run, so all of this is from reading.

## Simply looser

**The tracers, since taken back.** A fix of probation failed 6 of 60 seeds of `--old-copies`, and the simulator's tracers were then moved off each other's spots. The test was not wrong. Its tracers stand for an honest sensor's ghosts, which do recur, and the check that failed was that honest cars regain their weight. It had found the fix's real price, which is 11 to 13 minutes of weight for about 4% of honest vehicles. Both changes were reverted. If that price is ever accepted, the tracers should stay as they are, and the referee should excuse only a car that owes such a debt, for a bounded time.

**The ratchet.** The limit on branches rose from 5,483 to 5,568 (and by two more after this reading), and that on constants fell from 929 to 925. The folders are the same as before. The rise is stated in its commit, but no promise asks for it.

**Two tests of thinned hiders lack their honest twins.** `OneThatSendsSomeReportsLateItself...` no longer demands a flag while the sender is late. That follows the rule that only a whole list convicts. But the honest sender that its comment points to is late in other rounds, so its inputs are not the same. And the fixture of `AHiderIsNotExcused` now numbers its sender's reports, so nothing tests a sender with no numbers among slow clocks.

**One control went with its expected failure.** It demanded a flag for a hider that lists a truck in every third SDSM and splits no list. `test_open_gateway_parts.py` still demands one for every fifth.

## Looser because the promise changed

**A restart by a majority may lack a commit if a disk was old.** The simulator's ledger allows that, and allows more than it needs to.
- It takes the product's word that such a restart took place, and never asks whether one was called for.
- One restart permits probation in every region for the rest of the seed, and gives recovery 10 s more.
- If it lacks a commit, and any disk was put back at any time in that seed, the ledger stops checking every region. The blackouts then still bar a flagged liar from having weight. The older storms do not, and the ledger itself does not demand that a probation began.
- A parcel that is on probation is not checked again while it waits in its outbox, not even for a lost flag.

Those excuses should be narrowed to the region that restarted. The replica's rig does demand the probation, and excuses nothing in its older tests.

**Gaps and silences cost weight, and never a flag.** The other tests that stopped demanding a flag now demand the loss of weight, and most demand the flag once the list is whole or witnesses return. `test_whole_lists.py` asserts that an honest sender's inputs are equal. The unit tests have their twins by construction, and only a similar one for a carried hider under random loss. A hider that splits every third list may keep its weight for 8 s.

**`bind` no longer brings an expiry forward.** Its tests now demand a refusal that changes nothing. If the ledger has lost the earlier row, `bind` still takes the shorter one for a new binding, and the old one keeps its weight. That case has no test now, and only `withdraw` is right for it.

## As strict or stricter

- The tests of fronts keep their limits, seeds, faults and traffic. Their premise is one core for each node, and two clusters' nodes could share one. Nodes of `test_crowd.py` are still tied to the first core while they start.
- The vouches that gained `--force` keep every assertion. They now skip the wait for the panel, which `test_blackout.py` covers.
- The tests of signed messages demand more than before.
- A slow sender's car no longer vanishes from its street between its messages. It sends the same messages, and the demand is the same.
- The test of a far leader now elects it over the far links. Its earlier staging is that of a test which demands no draft, and stays a known issue.
- The panel's model is of another design, so the two can't be compared. Its searches with two candidates and a change run only with `DEEP=1`, which CI does not set. The old model had one such search in every run.

## The panel's code

The reader found no way to repeat a frame number or lose a confirmed record within the stated limits. One margin has shrunk. A vouch leaps 1,000 epochs, and a restart by a majority skips up to 200. So a vouch for a copy that has missed five such restarts, with no answer from a node that knows of them, can go on below epochs that were served. That took 1,000 takeovers before. The runbook already warns of this when every copy is old.
