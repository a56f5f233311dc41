# BK2: a lie that begins among starved nodes and takeovers counts only from their end

Found by [repeating a live test](../tests-changed-since-0.4.md) on a busy machine. Two causes are mended, and a third is [YC2's limit](YC2-a-parking-car-stops-the-judge.md).

**How it showed.** Once, `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs` found a hider that kept its weight for 3.1 s of witnessed time. Its lie began as the nodes were starved, and its region
changed leader twice in the next second. For 0.8 s of that spell, in pieces of up to 0.4 s, scenes gave it and two or more witnesses weight. None of that counted: it was flagged 2.3 s after the spell, at the same instant as a
hider that began 1.4 s later. Every scene of the spell was marked truncated or degraded. In a later run an inventor took 3.2 s, and that one was not traced.

**Causes.** Each judged report of each liar was logged through eight runs. None failed, and catches of 2.8 and 2.9 s showed where the time goes. Starved neighbours are late, so most of such a lie is told in doubt. Reports that are only shown, lost reports
and stalls cost little by themselves: with no neighbour in doubt, 300 random spells of them in one region gave no catch over 3 s.

| cause | fix |
| --- | --- |
| The first report after a stall finds no witness with a vote, and so has no finding. That was taken for agreement, and took back time in doubt for the whole stall. One hider lost 0.8 s so | Just after a gap, time is taken back only if the report drops the lie or witnesses can speak. Unheard time takes nothing back |
| A vehicle that lacked its dossier in one region drove on into the next. While the fault lasted, the first region went on telling of it as missing, for over 4 s in one trace, though it was voting. One such can level two witnesses | A region forgets it on a neighbour's judged view of a later report |

After the fixes, the slowest of 384 liars in 16 runs took 2.7 s. Before, 6 of 192 took 2.8 or 2.9 s. Two more runs stopped at [BL1](BL1-a-starved-leaders-last-scenes.md) before their catches were measured.

**Left.** Time in doubt gives a run at most three quarters of its limit, so a catch comes at least half a second after the doubt ends. One inventor was in doubt for 2.2 s on end, and another for 2.6 s; what was missing was not logged in that run.
A doubt that lasts over 2.4 s from the start of a lie still makes the catch late. `Starved.ALieIsCaughtInThreeSecondsIfTheNeighbourIsBackByThen` shows that. So the live test, which is unchanged, could still fail on a busy machine.

In 159 later runs on five busy cores, the slowest catch was 2.9 s. One of 2.7 s was logged report by report: the run needed its 2.3 s, and each takeover cost it up to 0.2 s that had not been committed.

**Tests.** `Starved` in tests/region/starved_test.cpp. Three fail without the fixes, and the fourth asks that an honest report still takes the time back.

**Since.** A run that reached its limit in doubt now convicts as soon as the neighbour is back with nobody there ([RA6](RA6-a-stalling-follower-frees-liars.md)), and that test passes. Where the neighbour had vehicles, the liar has no weight for the last half second.
