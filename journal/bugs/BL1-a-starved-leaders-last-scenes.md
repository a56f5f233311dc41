# BL1: `drive` takes a starved leader's stall for a hole in its log

Found by repeating `test_leaders_die_while_every_node_has_half_the_processor_that_it_needs` for [BK2](BK2-a-late-catch-in-overload.md).

**How it showed.** In 2 of 12 runs, with two such clusters and other tests on three cores, `drive` said that its log lacked 2.1 and 3.8 s of scenes at changes of leader, at most 0.7 and 0.6 s in a row.
It exited with 1, as [XV8](XV8-a-slow-link-thins-drives-log.md) asks for a hole over 0.5 s, and that failed the test.

**Cause.** The log lacked no more than any crash takes. Three logs with holes of 0.4 s all showed the same: a leader answered for up to 100 ms after its last scene on the feed, stood still for 330 to 400 ms,
cut one more frame for the reports that had waited, and was killed. `FeedGaps` measured from the first of those answers to the last, and so counted the stall, in which no scene was made.
The first guesses were wrong: no node answered before `drive` had subscribed, and no backlog of scenes died with it.

**Fix.** The time before an answer that was held up counts only as far as the leader cut frames in it, at 90 ms for each. A watched leader cuts at least that often, so a real hole keeps its length.
Bounding every answer so was set aside: a leader that has lost its subscriber cuts only for vehicles, and with one that reports each second, a hole would have shrunk to a tenth.

**Left.** A starved node can also die with scenes that its lane had made and its main thread had yet to send. That loss is real. In 139 runs after the fix, the longest hole was 0.3 s.

**Tests.** `FeedGapsTest` in tests/drive/feed_gaps_test.cpp. Two fail without the fix, and four ask that real holes are measured as before. The live test is unchanged.

## The loss itself

With two such clusters on one core, 2 runs of 8, of ten kills each, had holes of 0.5 and 0.7 s. In both, a lane answered in four or five short spells over a second, and the main thread sent nothing in any of them.
A lane whose oldest unsent reply is 150 ms old now hands over what it has, and pauses until that is sent, for 4 ms at most. Writing the feed from the lanes was set aside, since sealing it would then delay every scene.

**Cost.** While the main thread is busy for long, as with a large cluster file, a watched lane pauses for about 5 ms in 150.

A starved node's lanes pause for the thread that sends its feed. tests/live/test_starved_feed.py lets that thread run only when another yields. The feed then ends 0.1 to 0.2 s before the answers, and 4.1 s before them without the pauses.
