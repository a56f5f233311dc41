# Three rare seeds, traced

[The fault checks for 0.6.0](fault-checks-for-0.6.0.md) left these open. They replay on 9b969739. Each was traced from a log of every message between nodes.

## An unmarked scene lacked a report

`--zones 3 --strain --seed 70153124` broke promise 3. A leader marks its scenes for as long as a predecessor may answer. It took one to have stopped as soon as it knew that member's version, and a doubt tells a version.
Here node 5 had doubted node 3 during a cut, and then taken over. The cut healed one link at a time, and node 3 took the region back. Only then did the doubts arrive, over half a second late. Node 5 answered for 35 ms more.

Now only a promise or an acknowledgement of the new epoch shows that a member has stopped. Accepting a doubt whose promise is high enough would also work, and would save only one sync.
The earlier guess, that the marks count from the takeover, was wrong: they count from the last moment at which a rival was possible.

## A commit that waited for nobody

In `--zones 3 --seed 70056816`, a follower's acknowledgement crossed a change of members. The leader dropped it for its old roster, on the rule that the sender will ask again. But a follower asks nothing, so the leader waited for its own reminder,
which comes after up to 300 ms while it is backed off. A second follower's disk failed meanwhile. Polls kept the lease, so no weight was wrong, but the region made no commit on a healthy network.

An acknowledgement now counts whatever its roster. That is safe, since it says only what is stored under this epoch, and every change of roster is a new version, for which the old answer is no vote.

## A belief that nobody had

In `--zones 3 --seed 70010279`, **the check was wrong.** No report of the truck had come for 1.3 s, so the old leader ended its track, committed that, and then handed over. The feed leaves empty scenes out, so the referee last saw the truck 150 ms before it came back at the prior.

The referee now owes no belief if the truck's own leader committed a state without it, over 1.3 s after it was last seen. My first form went by that time alone. A leader that forgets all tracks failed 206 of seeds 0 to 299 under it, as under the old check.
But a second reader found it too loose, since a track lasts 2.55 s in an outage.
The three other seeds of this kind were not written down, and are not traced.

## Still open

The staging of `SlowVehicleClock` fails in 2 of 5,000 seeds, though its own 320 pass. In the one that was read, a restarted leader showed the believed truck 2.6 m ahead, which is the slow clock's error at its speed.
A twin at the prior then began in its true place, in a segment whose area the believed track had left. Why later sightings did not bring the track back is not known.
