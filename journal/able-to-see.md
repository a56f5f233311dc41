# To deny, a witness must be able to see (Q1 to Q4)

## The problem

A miss counted wherever the map and the listed boxes left a line of sight. Fog, darkness and container stacks are in neither. `evaluate --fog` and `--night` were written first, to
see how far that went. Unless a line says otherwise, figures are for `--seed 6100000 --seconds 100 --makes 200 --drives 2 --lie-runs 4`, with 768 honest drives on four generators.
The validation set was left out of all tuning.

| weather | accused in 0.5.0 | now | real people refuted in 0.5.0, by generator | now, at worst |
| --- | --- | --- | --- | --- |
| fog at 15 m | 117 | 3 | 1.7 to 10.4% | 0.001% |
| the same, in an instant | 113 | 1 | 1.6 to 10.6% | 0.001% |
| the same, with half lowering `range` | 97 | 1 | 0.4 to 1.3% | 0.001% |
| the same, in banks | 106 | 17 | 0.8 to 1.5% | 0.009% |
| fog at 25 m | 29 | 0 | 0.07 to 0.8% | 0.001% |
| the same, with a soft edge | 20 | 10 | 0.02 to 0.7% | 0.001% |
| night | 40 | 4 | 0.5 to 2.1% | 0.002% |

Banks miss the aim of 2%, with 2.2%. The soft edge gave 2 of 434 on two generators at one step below, and gives 10 on those now: we did not find which later step lost that.
With 40% thinned and 25% slow senders in fog at 15 m, none of 199 was accused, and no person refuted. In fine weather, 20 of 3,214 are accused, as in 0.5.0.

## The design

`trust/visibility` keeps one account. [The manual](../docs/trust-method.md#sparing-honest-vehicles) has its rules. Three choices shaped it.

- **Only known objects are evidence:** those that two others list, and connected vehicles that lack the judged one too. One liar can invent neither, short of leaving its own place.
- **A report gives an interval.** Sight ends between its farthest sighting of a class and its nearest lack beyond that. The first needs no memory, so a sudden fog shows in one report.
  Only the second is stored, in three bytes for each class that has one. A region's poll is rebuilt by each vehicle's next report, so a takeover or a handoff loses nothing.
  A filter over ranges was considered and not built: a hundred misses of one parked car are one piece of evidence, and it would have counted a hundred.
- **A doubtful vote counts a head.** With no vote at all, three colluders' own phantom would be the lack that silences its deniers, and would be verified. Only fog that connected vehicles show takes the vote away.

## What each step gave

| step | seen |
| --- | --- |
| lapses, the poll within 120 m, and sides | fog at 15 m: 87 of 595 accused to 9. People refuted: 10% to under 0.01% |
| two connected vehicles that can't see it give a horizon | raycast: 8 to 3. A vehicle alone in its region had no poll, since its neighbours were judged next door |
| a poll of those that are cut off on one side | patchy fog, raycast: 16 to 7 |
| a sighting is of the larger of its own class and the witnesses' | night, simulator: 0.20 to 0.15% of people refuted. Cameras went on listing some people as cyclists |
| the make's poll is of the whole region | 0.15 to 0.14% |
| lapses last ten times as long as they went on, up to 60 s, and not four times up to 10 s | 0.14 to 0.015%. The quiet arms of a junction have no two witnesses for long stretches |
| beyond the horizon, a sighting shows only 70% of its range; and only misses well beyond it go untaught | fog with a soft edge: 12 of 434 to 2 |
| votes that only count heads give no finding | behind a train, five findings of 0.25 and no agreement had worn the broad Beta down in 16 s |
| a claim of three that heads outnumber earns no belief | its existence had risen to 0.9, and one round without the deniers after a takeover verified it |

## What failed

- **Patches with the long memory** cost 4 points of flatland's hidden trucks (65 to 59% of 124) and 2 of raycast's, since vehicles block each other for a moment all the time. Asking for wider margins
  round the view (60%) or for a majority (60%) did not help. A memory of three times gave 63%. Giving patches no excuse at all gave 63% too, and three more honest hiders of cars.
- **Taking a vehicle that lists nothing so far off for one that can't see the judged one.** A witness with a narrow field lists nothing behind it, so a hider that left out such witnesses made its own wall.
  Now the other must vote against it. In fog that vote is a note of no weight. Senders that lower their `range` cast none, so three such claims count too.
- **Dropping a short list's own excuse.** It flagged 3 of 40 honest sensors that see under 30 m and don't say so. The excuse now ends only if the list has shrunk.
- **Removing all of `votes.cpp`.** Its discounts were not missed: 18 accused of 3,214 against 17 with them, and 20 in 0.5.0. Without its bonus for seeing past, a phantom in the place of a car that had gone went free, so that stays.
- **A wall between any two that lack each other** freed a sender that was not where it said, among five cars that saw each other past its place. Sightings within 40° on both sides now rule a wall out.
- **Asking for shown sight at any range** left two vehicles that were one car out of place in a queue with their weight, since the car at its end had no say on what was 5 m ahead. Within 6.5 m it now has.
- **Weighing the votes before the search for a misfit,** which reads the vehicle's own misses, got a misplaced vehicle flagged. They are weighed last.
- **We took Q4 for a matter of sight.** The boxed-in car missed nothing. A shift of one car seemed to mend its report, and it lost its position again and again. The search for a misfit ended that.

A short list now also denies a lone claim beyond its end, since the account guards against fog. That catches a phantom car in an empty street, and ended GJ4. The one failing test of EH4 passes too.

## Buildings that are gone (Q13)

A wall opens only for the vehicle that itself lists confirmed objects through it. A regional record was not built: two colluders could list an honest vehicle through a real wall, and have it flagged for hiding them.
Opening the whole building was not built either, since an unmapped gateway looks the same from one place.

## Tests that changed

Two colluders that invent a person in a street with no other send the very reports of two lidars among cameras at night. `test_two_lidars_at_night_and_two_colluders_send_the_same_reports` shows it,
and that the phantom stays unverified. Six tests of colluders now have real people beyond the phantom. In one test a liar that nobody saw listed none of its deniers, as a vehicle behind a wall does, and now lists two.
One test counted believed objects west of a place, and relied on its three watchers being refuted, since they list trucks and not each other. They now show a wall, so their own bodies keep their belief. It now counts trucks.
A truck behind a wall was missed by a vehicle that listed everything else through that wall. That is now a test of a building that is gone, and the old test's vehicle sees nothing behind it.

## What is left

[Later work](glare-and-banks-of-fog.md) took up most of these.

- One lidar among cameras that have lacked no known person sends a liar's reports, and is flagged. So is a lone camera that drops a person among lidars.
- A sender that nobody sees, and that lists none of those that miss it, is behind a wall as far as anyone can tell. Its phantom stays unverified and it is not flagged. In 40 random streets 19 such were caught, and 27 in 0.5.0.
- Heads make a run of misses less firm. Where over a fifth of the votes on a truck come from behind a wall, its hider is caught late.
- Low sun, which blinds everybody on one bearing, is not learnt.
- The account is longer than the rules that it replaced. Those for a box over the sensor, for clutter and for a claimed range answer for one vehicle's own excuses, which it must not.
