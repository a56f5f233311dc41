# Three fault tests that CI failed now and then

CI refused work for a crowd's fronts, `killed_stopped_and_paused` and `cut_for_a_moment_again_and_again`. They were repeated with [FK1](bugs/FK1-a-follower-drops-a-crowd-that-lost-its-fronts.md) and FK2 fixed and the nodes given precedence, at a load of 40 to 250 on 32 cores. The fronts passed 51 of 51 runs, and the second test 23 of 23. None of the three was changed.

**The one failure** was of the cuts' test, in 1 of 40 runs, at a load near 100. Three scenes were marked at one instant, 3.6 s after the last cut, with no election, and the test allows one. Two of them were 3 ms late, and a neighbour's 8 ms. The watch logged no stall. A scene is marked when a neighbour's pulse is 40 ms late, and the watch visits the cores in turn, so it can miss a stall of one core that is that short. That is the likely cause, and is not proved.

**A wrong guess.** That test cuts until a set time, so which cut is its last depends on the machine. We took the ending with 0.7 s of 30% loss to be the danger, since TCP may then wait a second. In 112 such cuts the marks ended within 0.6 s, and the test allows 1 s.

**Cutting by the plan and not the clock** was tried, and passed 36 of 36. It was not kept. It adds two or three cuts, after which 6 of those runs had a change of leader inside the span that is judged, and none of 18 had before.
