# One world in many processes

## The problem

A fleet of 40,000 vehicles has to run on dozens of one-core machines, see one consistent world, and cost each machine
no more than a small city would. It also has to be scored, and the pilot's log alone is tens of gigabytes in ten minutes.

## Options

| option | built | cost |
| --- | --- | --- |
| Shard by place, and pass vehicles between shards | no | Shards would need messages and a common step, and a slow one would stall the rest. A client's state would have to move with its vehicle |
| Every shard runs all the traffic, and only its own sensors | yes, within a district | The pilot's traffic takes 2 ms a step and about 1.2 s to warm up. Ten times that on every shard is a fifth of a core |
| Districts that no vehicle leaves | yes | A shard of 1,000 vehicles takes 9.2 s of CPU for 30 s of the pilot, and 10.4 s for the city ten times its size |

We use the last two together. What is lost is a dossier that drives across the whole of the large city. Homes are
spread by hash over all regions, so custody traffic still crosses it.

Accomplices may fall in different shards. So the choice of target (`Plot`) reads only the world, and any process can
work out any vehicle's field of view and group from the seed. `tests/sim/world_test.cpp` checks that shards add up to
the whole, byte for byte.

The vehicles are split one way and the operator feed another, by region. Neither half can judge a lie alone, so each
shard's summary keeps when its liars were witnessed and when it first saw any vehicle down-weighted, and the merge
joins the two.

## What failed

The generator was the limit twice. Its own count of late sends showed it both times.

- In 8e54c9e the thread that made reports also took the scorer's lock, which the feed's thread held most of the time.
  On a busy machine reports left up to 19 s late. With the scoring on a thread of its own (5583a59) the next run's
  worst was 0.3 s, though the machine's other load differed between the two.
- With 120 nodes it fell 9 s behind again. We guessed at something serial. The client threads had in fact run for 5 s
  and waited 9 s for a core: Linux shares cores out by session, and each node has its own. Giving the fleet a session of
  its own (5583a59, undone in 8eb0d57) left it 8 s behind. Keeping it to cores of its own (d02571c) brought the worst to
  0.75 s, with the machine's load average still near 50.
