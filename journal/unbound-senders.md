# Unbound senders

**The problem.** Anyone with a radio can send standard messages under any number of names. A bridge that took each name for a vehicle let three names verify a phantom, and 10 of 11 liars
regain weight. Their objects must still show, since a real vehicle that nobody enrolled may be the only one to see a child.

**Options,** each run against the five tests of unbound senders in tests/region/unbound_test.cpp. The flood is 100 new names a second, with 200 objects each, around 4 real objects.

| design | tests failed | objects in the flooded scene |
| --- | --- | --- |
| each name is a vehicle | all 5, among them a hider that their misses excuse | 2,004 |
| into the tracker with no weight (commit "Try unbound senders in the tracker, with no weight") | 1 | 2,004 |
| a table of their own, laid over finished scenes | 0 | at most 260 |

The second did better than I guessed: in these tests it moved no verified object and excused nobody, and a limit could have been added to it. I chose the third because it needs no argument about the tracker.
A weightless sighting there still starts tracks, keeps them alive, competes in association and is saved with each round, and every later change to the tracker or judge would have to allow for a sender
that costs nothing to be. The table only reads the tracks.

**What it costs.** Rumours are not aligned or filtered, so a sender that is over 2.5 m out shows second copies. A forger can fill the table.
I did not mark a scene as truncated when it is full, since anyone could then mark every scene.

**A takeover** loses them for up to a second, and at first no mark said so. Saving them was not built: a forger could add 7 KB to every commit of every region with four messages a second.
Marking every takeover for that long would tax cities with no strangers. A region now saves one bit, that it has some, and its successor then marks its scenes for 1.3 s. A leader that dies before that bit is committed leaves only the usual mark.

**Telling them apart.** A flag in the sender's identity would have had to travel in every view and queue. They have a range of ids instead, 2^-32 of all, which enrolment refuses.

**Turns.** I first refused a stranger while its lane was overloaded or 20 ms behind. That was too late: they brought the overload about. In tests/host/strangers_test.cpp, vehicles take 80% of a node. With 500 strangers that rule
left them 7,097 fresh scenes of 10,000. With 200 strangers and no rule they had 6,745. Strangers now wait apart, and are served only when nobody else waits. The vehicles then keep over 9,800, and no scene is marked.

**Listeners** only ask for a frame. They keep a region awake, so it renews its lease each round, but they don't count as input, so those commits are empty. In the test, 5 s of listening changes no stored value.

**One message by two gateways.** Admission names a report by its date and a hash of its places, and takes a second report of one date for backdating, which soon costs all weight. Two gateways can place one message
differently, since each estimates what it lacks. So a carried report is named by its date alone. Without that, 50 messages counted as 100.
