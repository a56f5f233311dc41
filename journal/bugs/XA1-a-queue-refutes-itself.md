# XA1: a queue of real cars refutes itself

Found by a review of 0.6.0, which accused 17 of 1,152 honest drives where 0.5.0 accused one.

**How it showed.** Thirteen cars stand in a lane. For a second or more, two of them call the car ahead a truck. Six real cars were refuted and five honest ones flagged, some after the last wrong report.

**Cause.** Three things met.

1. `is_refuted` went by the voters' weight. A car in a queue has two listers, and a dozen voters with next to no view of it.
2. A refuted box cast no shadow, even for a vehicle that listed it. That vehicle then voted at full strength against the cars behind, which lost their shadows in turn.
3. One vehicle's class made a whole truck of the box that others had to look for, which all should then have seen over the cars.

**Fix.**

1. Against a witness, only misses that are more than a head (`Ballot::deniers`) refute a box, or take a doubtful shadow away.
2. Each vote is worked out again with the disproved boxes in place, and only counts a head if they are in the way. A vehicle votes through a box only once it denies that box itself in a good view. So each vote rests on a direct view, and none on itself.
   A disproved box still excuses no miss of its own lister.
3. Others look for the box that witnesses bear out (`surest_box`). The larger one only casts a shadow.

**Measured** on 60 random standing queues of 40 s, with one to three lanes, 650 honest senders, and frequent wrong classes and dropouts. Some leave out optional fields, or have sensors off centre.

| | streets with a real object refuted | refuted objects in all scenes | accused |
| --- | --- | --- | --- |
| 0.6.0 | 14 | 491 | 5, all for phantom cars |
| now | 3 | 12 | 1, for a person |

On the floors' seeds, this change alone took the accused from 26 to 25 of 6,450, and caught one liar more and one fewer in 3 s. The review's own drives were not to hand.

**What failed.**

- Asking for a majority of able deniers to convict three colluders too. Their conviction already rests on nats beyond the heads, and it freed three that invent a person.
- Counting no vote through any disproved box. Three colluders with a ring of eight phantom cars went free, since each phantom shields another. Hence the rule of a vehicle's own denial.

**Test.** `test_a_queue_does_not_refute_itself_after_two_cars_are_taken_for_trucks` in tests/live/test_able_deniers.py.

## What was left

We drew 200 new standing queues of 30 s, with 8 to 14 senders that each lose a thing in 8% of spells of 0.3 to 1.2 s. Three refuted a real car, and we printed their votes. In each, one vehicle listed the car and two missed it.
In a queue hardly three can see a car, so it never earns the shield of three witnesses, and two lapses at once are a majority.

**Fix.** Two that see a track that is 0.8 s old, and outnumber those who miss it in a good view, shield it from refutation for 4 s as three do. It changes scenes alone. The cost is that two colluders' phantom stays unverified, and is not refuted, for 4 s after a second denier comes.

Two of the three streets are mended. In the third, the car's one lister had been down-weighted, and the two others that could see it had both lost it. A liar's phantom sends the same.
`test_a_car_that_two_have_seen_is_not_refuted_when_two_lose_it_together` in tests/live/test_lapses_and_twins.py shows it.
