# BL1: `drive`'s log can lack over half a second of scenes when a starved leader dies

Found by repeating `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs` for [BK2](bug-BK2-a-late-catch-in-overload.md). **Open.**

**How it shows.** In 2 of 12 runs, with two such clusters and other tests on three cores, `drive` said that its log lacked 2.1 and 3.8 s of scenes at changes of leader, at most 0.7 and 0.6 s in a row.
It exited with 1, as [XV8](bug-XV8-a-slow-link-thins-drives-log.md) asks for a hole over 0.5 s, and that failed the test. Vehicles were answered meanwhile. Six runs of one cluster on those cores passed.

**Cause.** Not traced. Either a starved leader died with scenes unsent, or a restarted one answered before `drive` had subscribed. No fix has been tried, and the test is unchanged.

**Test.** None shows it at will. `test_drive_owns_up_to_a_second_of_scenes_that_died_with_their_leader` shows that such a loss is reported.
