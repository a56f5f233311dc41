# BK2: a lie that begins among starved nodes and takeovers counts only from their end

Found by [repeating a live test](tests-changed-since-0.4.md) on a busy machine. **Open.**

**How it showed.** Once, `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs` found a hider that kept its weight for 3.1 s of witnessed time. Its lie began as the nodes were starved, and its region
changed leader twice in the next second. For 0.8 s of that spell, in pieces of up to 0.4 s, scenes gave it and two or more witnesses weight. None of that counted: it was flagged 2.3 s after the spell, at the same instant as a
hider that began 1.4 s later. Every scene of the spell was marked truncated or degraded. In a later run an inventor took 3.2 s, and that one was not traced.

**Cause.** Not proved. A lane that is behind only shows some reports, so witnesses have a trust in the scene and no vote, and a run of under 0.5 s is not carried through an outage. Time in doubt is also taken back by each report that finds nothing.
No fix has been tried.

**Test.** None shows it at will. The live test is unchanged, and may fail again on a busy machine.
