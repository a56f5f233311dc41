# RH3: a boundary frees a phantom that goes only in overtaken reports

Found by an independent tester of the core. It takes no fault, and breaks promise 5 (B9, B12). It is what is left of JA4.

**How it showed.** A liar adds a pedestrian to one report a second, and sends that report 150 ms late. In one region it is flagged in 2.4 s. With its three witnesses beyond a boundary, it keeps 0.9 and its weight for all of 30 s,
and both regions' scenes show the phantom, unverified. If two or five reports a second are false, it loses its weight for backdating, and gets no flag. Three real nodes and `replay` agree.

**Cause,** from reading. `Engine::show` renews `track.seen` for what only an overtaken report lists, since witnesses look only for what has lately been seen. `Engine::show_view`, which a neighbour uses, does not, and `Region::fuse_view` sends no answer for a view that has no vote.

**Fix.** `show_view` renews such tracks as `show` does, so the neighbour's witnesses look for them, and their misses come back with their own views.

**Left.** A phantom beyond the holder's tracked area still gets no denial from an overtaken report.

**Test.** The second of tests/live/test_open_changes_of_leader.py.
