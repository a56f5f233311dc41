# What a second checker found on real nodes

**The problem.** The fault simulator and `harborline check` were written beside the service, and share its reading of the
promises. Both passed. A checker written from the file formats alone (`tests/live/promises.py`), on records from real
processes, failed all of its first fourteen runs.

| what the record showed | cause | fix |
| --- | --- | --- |
| A liar at trust 0.60 was back at 0.93 in one segment, for a round | A region that had been down for 3 s used the stamp that it last committed. Only a flag or a fall below 0.5 discredited an old stamp | A stamp overtaken while the region heard nothing gives no weight |
| A segment's numbers fell in the log | A leader that woke from a pause published under its old epoch. Vehicles dropped those frames, and the log didn't | The log drops them too |
| A verified object in a scene that listed no vehicle | Vehicles were listed by where their objects had been, and objects shown by where they are | Both by where they are |
| Objects of answered reports missing, in unmarked scenes | They were first seen after a dead leader's last commit, or their views were behind a cut | Those scenes are marked truncated |

**Telling a cut from a quiet neighbour.** Views stop both when the last vehicle leaves and when a cable is cut. Sequence
numbers show a loss only once the cut heals. A heartbeat between all neighbours would cost every idle region. One empty
batch after the last views costs one message, and makes silence without it a fault. Only that was built.

**Where the checkers were wrong.** Both took a scene's listing of a vehicle as proof that a given report had reached it. A
vehicle stays listed for 260 ms, so most of the 256 objects missing in the first eight random runs were in reports that died
with a node. They now ask for the report's answer. The new checker also counted time towards a catch while every witness
had `null` trust, which the definition of that time leaves out.

**A wrong guess.** The fault simulator excuses a lost belief in a track that its leader had shown for under 250 ms, which
looked too kind. Without the excuse 6 seeds of 8,000 failed. In the three that were traced, a leader died moments after
taking over, and the next found the saved track about 1.3 s old, which is its lifetime. The excuse stayed. Real nodes later met
the same case, which is mended below.

**Overload on any machine.** Three times a real node's capacity takes several cores of vehicles, and a different number on
each machine. The test measures what the node uses, and then pauses it whenever it is over a third of that.

**A late find.** One run with a starved fleet showed an old weight 1.1 s after a flag. The weight was right and the
flag's date was wrong: a burst of datagrams held up for 1.2 s had passed for a clock that was ahead. A node now needs three
late windows in a row before it sets its time back.

**The late catch that wasn't.** In random seed 1 an inventor kept its weight for 3.1 s on the checker's clock, and the guess
was that takeovers had lost evidence. The record shows none lost. For 1.1 s only two honest vehicles had weight, and the
inventor's own car hid the phantom from one of them. Replaying the inventor with each witness alone confirmed it. One witness
convicts nobody, and the promise doesn't count that time, but the checker counted any two vehicles with weight. It now takes
lines of sight from the recording's geometry, and counts the other liar as a witness too. That record passes because the
clock changed, not the service. On it, the sixteen liars took 1.3 to 2.3 s, against 1.9 s with no faults.

**A belief lost to a twin.** In random seed 0 a far truck had two tracks, one believed and one new. A new leader has no votes to
tell them apart, so its first report merged them into whichever it happened to match. Restored tracks are now kept apart for three rounds.

**Evidence that takeovers did lose.** Once the limits were longer, so that a calm catch took 2.2 s, four tests had hiders at 3.1 to
3.6 s. Each takeover or handoff cost half a second: the uncommitted report, a first report with no witnesses, and three more in which
the new judge proved again that the view was clear. A moved car lost more, as only the old judge knew that the copy had split from
the original. A pair whose run was under way is now marked as inherited. It needs no second proof, and the time without witnesses is
credited as the run goes on. Moved cars caught in 3 s under a fault every 1.5 s went from 16 to 18 of 20.

**Seeds that nobody had run.** The named tests and seeds 1 to 12 all passed at c0649ca. New seeds and new tests found six faults.
A seed fixes the faults and not their timing, so a pass after a fix proves little. The five from seeds each have a scripted test that
failed before its fix.

| found by | what the record showed | cause | fix |
| --- | --- | --- | --- |
| `test_upgrade.py` | A third of the regions unserved, once a node of 0.1.0 took over from a new one | The ladders of views changed the layout of the saved tracks. A calm rolling upgrade passed, as no old node took over | The first layout is back, and the ladders have their own key. It adds about 1.2 KB to a commit |
| seeds 101, 104 | A truck at 0.976 was at 0.5 a takeover later | After 1.2 s with no leader, one inherited the track, saw it again and died before committing that | Inherited tracks have 500 ms to be seen, and a leader that inherits old ones is degraded until it has saved them |
| seed 135 | The same, with no outage | Kept apart, a newborn twin still drew the first sightings | They go to the twin that was believed |
| seed 102 | Objects missing from an unmarked scene | A follower had answered a newcomer while the leader was paused | A leader that wakes marks its scenes |
| seed 123 | The same | Two neighbours took new leaders across a cut, and neither knew of the other | First contact after a takeover marks them |
| seed 125 | Two liars never caught | `status --wait` returned 0 while three nodes of five were stopping, so nothing restarted them | A stopping node doesn't count |

A longer life for inherited tracks would not have been enough alone: whatever the limit, one leader can take over just inside it and
the next just outside. Marking every scene while a member is absent would close the gap that promise 3 still has during a cut, but a
cluster of three with one dead node would then never give a whole scene.

Without its excuse, the fault simulator then lost a belief in 1 seed of 30,000. In 18084 a region had three leaders in 70 ms, after a
second with none. The second saw a truck again and died before committing that. The likely cause is that the third's track, carried
on for 1.3 s, missed the truck. That was not confirmed, and the excuse stays.

**A late view.** [Attesting](when-a-scene-is-whole.md) has since closed this gap and the one during a cut, and
[inheritance](inheriting-beliefs.md) has ended the excuse. At 7da73f5, `check` found one object of 804,912 missing in seed 6. A view reached its neighbour about 275 ms late.
The vehicle's previous report had been 62 ms late, so the neighbour still listed the vehicle, and `check` took that as proof that the
view had come. Scenes are marked only after 300 ms of silence, because the empty batch that ends a run of views can take 250 ms.
Sending that batch sooner would narrow the gap, and risks marks in calm runs. Neither that nor the checker was changed. The seed's
later pass is timing, and no mend.

**A hider in short spells.** One that begins in an outage never showed that it could see the truck, so its run takes about a second to become sure.
At 17c7dc3 seed 11 took 3.6 s, half a second of it because the run counted as one in broken view after a takeover (166966d). With that mended, seed 2
took 3.4 s: its trust was untouched after 0.8 s under one leader, and the next needed 0.9 s more to lower it. The first guess was that a pair stores only
whether its run was sure. But takeovers alone, every 0.5 to 0.9 s, gave catches in 1.7 to 2.1 s. It takes a spell that begins with one witness: those poor looks
lowered the run's mean quality, so it opened no pair for the next leader. In `spells_test.cpp`'s platoon such a hider went uncaught for 8 s, and since 727226a takes 1.8 to 2.6 s.
Spells of 0.3 s, and some of 0.4 s, still leave nothing.

**Two new tests that were wrong.** Both failed on a busy machine with every promise kept, and were replaced in 866cf28. One restarted a
follower every 0.4 s to use up its leader's blocks, but after one slow restart it was rightly lent no more. It now waits 2.3 s each time,
so no test restarts a follower that quickly for that long. In the other, `up` took two seconds after each kill of a starved node, and
the kills outlasted the recording, which is now longer.
