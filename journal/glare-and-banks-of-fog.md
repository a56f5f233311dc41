# Glare, banks of fog, a lone lidar and a false place

These were [left open](able-to-see.md) by the account of visibility. Unless a line says otherwise, the accused are of raycast's 334 drives with
`--seed 7300002 --drives 4 --seconds 100`, which is the worst generator in weather. Trucks are flatland's 196 hidden in fine weather with `--seed 7300000 --lie-runs 50`.

## A low sun

`evaluate --sun 8` drops all beyond 8 m within 26° of one bearing. It accused 210 of 1,160 on three generators. The lacks are not mutual, so nothing took them for a wall.
Each of 16 points of the compass now has lapses and a horizon, by the same poll as fog, over the vehicle's make. They are not stored, since they are learnt again sooner than a run convicts.

| a point's lapses | accused | trucks in 3 s |
| --- | --- | --- |
| none | 73 | 133 |
| remembered three times as long as they went on | 26 | |
| ten times | 10 | |
| the same, and the horizon is drawn in to 60% | 5 | 123 |
| ten times, and sightings are remembered too | 9 | 128 |
| ten times, and trucks are no evidence | 5 | 128 |
| ten times, and told to others only after 0.8 s (kept) | 9 | 133 |

The last three rows drew the horizon in too. Streets run along a few bearings, so moments of flicker add up to a false glare unless each lapse must last.

That version had a hole, which the tests of overload found. Three hiders of trucks on one bearing, anywhere in a region, excused each other, though dozens listed trucks just as far off.
A sighting counted only to its near end, so none reached the lapses. Now trucks are no evidence of glare, and a sighting half as far off counts against it. The other figures here are from before that.

## Banks

The accused saw 90 m one way, and lacked a car at 15 m the other way. Their neighbours' horizon was known, but their own far sighting overruled it on every side.
Now a vehicle that sees twice as far as that horizon answers, beyond 40% of it, only on sides where it shows sight. That took 23 accused to about 11.
Drawing every horizon in further gave 6, but made a hider in even fog late. Without the test for seeing twice as far, one sender that nobody saw kept its phantom from being refuted.

## One lidar at night

It sends an inventor's reports, and a lone phantom in an empty street must be caught. So it is still flagged. But where several makes are about, a miss refutes a person in scenes only if the
denier's make is seen to detect people about as far off. That costs no catch. Taking away the miss's evidence too was not built: any liar of a rare make would go free in a street with no people.

## A sender at a false place

We had blamed the rule for walls. The cause was another: a witness that was cut off from one vehicle lost its say on every side, from half that range. Figures are for random streets.

| that lapse counts on other sides from | such liars ever caught, of 40 | a long real wall |
| --- | --- | --- |
| 0.5.0, which knows no walls | 27 | 20 accused |
| half its range | 19 | 5 |
| nowhere | 25 | 5, but the test of a wall on one side accuses the car behind it |

From 1.5 times its range, which is kept, 49 of 80 are caught, against 43 before and 0.5.0's 58. Beside real walls 14 are accused, as before, and 35 by 0.5.0.
Trusting sight twice as far when three neighbours are cut off caught 52 and accused 18, so it is not kept. Narrower walls, and sightings near the sender's line, gained two catches of 40 at most.

The rest can't all be won back. `test_on_its_own_side_it_sends_the_reports_of_a_car_behind_a_wall` shows that the old failing test's liar sends exactly the reports of an honest street.

## On a seed that guided nothing

These are of 580 drives on the simulator, flatland and raycast, with `--seed 5800000 --drives 2 --lie-runs 1 --seconds 100`. At most 0.01% of real objects were refuted in any cell.

| fog at 15 m | at 25 m | night | low sun | banks |
| --- | --- | --- | --- | --- |
| 1 accused | 0 | 1 | 4 | 6, of which 5 are among raycast's 175 |
