# Finding the broken sensors

## The problem

Ten honest sensors were broken in a trial of 0.7.0, two each: turned by 5 degrees, blind in a quadrant, frozen, dead, and 400 ms late. Five lost their
weight with no flag, and no command named them. `diagnose` named five, but only in a recording that was cut to the fault. It called a frozen sensor
something else, and missed one that died partway.

## Where the list comes from

| option | verdict |
| --- | --- |
| a new request, which each leader answers from its dossiers | It would be instant. But null trust and its cause belong to a report and not to a dossier, and nodes of 0.7.0 could not answer. Not built |
| read every dossier, as a backup does | It needs an administrator, and has the same gap. Not built |
| **listen to the feed's scenes, without their objects** | Every viewer may, and each entry has its cause. It takes 2 s, and knows only vehicles that report meanwhile |

Every vehicle has null trust for a moment at its start, at its end and in some handoffs. So null trust counts only if it fills most of the vehicle's last
5 s, where a tenth of a second has trust if any scene gives it. Low trust counts at once. A liar that has just parked is on no feed, so the
vehicles that were flagged in the last minute are looked up too. At first each list asked for them all
again, and gave up after 1.5 s, so in a flood of 5,000 flags a minute it listed 1,202 and did not say so. Now each is asked for once, and what is left is counted.
On a busy machine, it then listed 4,581 in 10 s after the flood. During it, it listed 1,876, and said that 5,146 were left.

## Faults from live traffic

The reports go through `diagnose`'s own checks, and each verdict now has a kind. Three things were added.

- **Frozen** is a check of its own: one list for 3 s, stuck to the vehicle or to the ground, though its velocities say that it must change. The first
  version took a missing velocity for zero, and an older test showed that it then named a whole convoy that keeps pace.
- **Dead** counts the looks since the sensor last listed anything, and no longer since the recording began.
- **Periods.** The checks vote, so an hour of sound driving would outvote a new fault. A live diagnosis starts afresh every 30 s, and shows the faults of
  this period and the last. Two staggered diagnoses would be quicker at a period's edge, at twice the cost, and were not built.

`bench/broken_sensors.py` breaks sensors in simulated traffic. Nothing was tuned on the seeds below. The first column is `vehicles` on a cluster of three
nodes, with 500 vehicles of `streets.toml` and seeds 7101 to 7105. The others are `diagnose` with seeds 7201 to 7205. Each watches for 25 s.

| named rightly | live | streets | mixed fleet | streets, 20% equipped |
| --- | --- | --- | --- | --- |
| turned 5 degrees | 8 of 10 | 19 of 20 | 9 of 10 | 7 of 10 |
| blind in a quadrant | 9 of 10 | 19 of 20 | 7 of 10 | 5 of 10 |
| frozen | 10 of 10 | 20 of 20 | 10 of 10 | 10 of 10 |
| dead | 10 of 10 | 19 of 20 | 10 of 10 | 10 of 10 |
| sent 400 ms late | 10 of 10 | 20 of 20 | 10 of 10 | 10 of 10 |
| 400 ms old, with a fresh date | 9 of 10 | 18 of 20 | 5 of 10 | 8 of 10 |
| 5 m out of place | 10 of 10 | 20 of 20 | 10 of 10 | 10 of 10 |
| sound, and named | 4 of 2,430 | 1 of 2,360 | 1 of 615 | 0 of 630 |

On seeds 901 and 902, 6 s named 50 of 56, 12 s named 52, and 20 s named 54, with at most one sound vehicle of 944. So the console may show a period's
faults before it ends. All but frozen and late need neighbours, and thin traffic finds fewer.

## An owner's view

A role for owners would have to be enforced on every answer of every node, and would change the cluster file. Instead an operator runs
`console --owner GROUP`, whose secret opens one request: that group's list, with no witness, evidence or scene. The owner holds no key of the cluster.

Reading reports needs a reviewer and is noted in the audit, so the console asks for them only while somebody has the list open.
