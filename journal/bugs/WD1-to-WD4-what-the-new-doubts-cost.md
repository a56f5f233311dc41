# What the new doubts cost (WD1 to WD4)

**The problem.** Levels, last words, the account of sight and bodies each excuse something, and each excuse is a liar's to use. A tester who wrote none of them replayed small streets of its own on each
mechanism and on 0.5.0: drawn ones aimed at the code, and 40 random ones of four to eight cars for each kind of lie or weather.

**What it found.**

| id | street | 0.5.0 | with the new doubts |
| --- | --- | --- | --- |
| WD1 | Three cars share an error of 7 m on a street along a tunnel, beside four that are right | they lose their weight | their copies of seven cars are verified |
| WD2 | An accomplice tells the lie for 0.4 s and falls silent, before two honest witnesses | caught in 2.3 s | caught in 10.7 s |
| WD3 | One liar goes on listing a person who has gone indoors, before three witnesses | caught in 21 s, and a car not in 55 | the same |
| WD4 | One liar adds a truck to the end of a standing body of 45 m | caught in 2.4 s | not caught in 11 s |

tests/live/test_open_doubts.py shows that low sun gets vehicles flagged, as it did in 0.5.0.

**Found, and sent back to be mended.** A worker in an unmapped yard over a tunnel was refuted, and the first fix of that freed hiders on bridges. An accomplice that spoke for 0.4 s in every 9 shielded a liar for good.
One vehicle made a verified wall of 1,500 m. A hider faked a wall by leaving out witnesses that look ahead. A liar stretched a long body over an empty road and hid a truck behind it.

**Wrong guesses.** These gained a liar nothing over 0.5.0: a faked shift for one report in every 7 to 25, late reports from an accomplice, three that fake fog among six or nine, a box of 1,500 m as a screen, and a poor
witness beside the liar. Thinned senders with loss, wrong clocks and dropouts gave no worse result in any of 150 random streets.

**What it shows.** The random streets with plain lies found almost nothing. The regressions came from reading an excuse's conditions and then meeting them on purpose.

## WD1: the search had nothing to gain

The first fix let a shift that was found take a vehicle's weight, and changed nothing. We had guessed that no dispute began the search. That was half of it, and mending only that changed nothing either.
A move gains by taking sightings off what is denied and onto what is missed, and among decks nothing is either. So there a sighting now gains only if it comes to lie closely on an object that the report lacks.

Each cell has 16 random streets of two lanes along a tunnel: a standing queue, busy traffic and sparse traffic. Three of seven cars share an error of 3 to 15 m. In the last column nobody errs, and five and three cars are on two levels.

| | streets with a verified ghost | in which a correct car lost its weight | the same on two levels |
| --- | --- | --- | --- |
| 0.5.0 | 5, 7, 9 | 3, 2, 8 | 9, 8, 5 |
| nobody is lost among decks | 6, 13, 15 | 2, 0, 1 | 2, 7, 5 |
| the gain for what it lacks, and a loss of 0.1 for a sighting on nothing | 0, 0, 5 | 10, 0, 5 | 13, 7, 5 |
| a loss of 0.5 for every other sighting | 3, 3, 5 | 1, 0, 5 | 4, 7, 5 |
| **a loss of up to 0.5, as it fits worse** | 1, 1, 5 | 2, 1, 5 | 4, 7, 5 |
| and only objects with more witnesses gain | 5, 5, 6 | 3, 1, 6 | 3, 7, 5 |
| the same streets with no tunnel | 2, 0, 5 | 3, 1, 5 | |

Nobody was accused in any street with a tunnel. The sparse streets have about six cars, so the three are often no minority. Most of the last column is older than the search: a car right above a sensor passes for one that blinds it.

In the sparse street all three lost their weight at once, and had it back 0.4 s later. The search knew a vehicle's own earlier body for only one report. It now goes by the track's owner: see [A sighting with two readings](../a-sighting-with-two-readings.md).

Three that are out from their first reports send just what three on the other level would, among real cars at the places of their copies. `test_three_that_share_an_error_from_the_start_and_three_on_another_level` shows that.

## WD2: the silent keep a majority, and no tie

An honest seconder whose radio fails sends the same as an accomplice. But one that drives off ends a tie too, so nothing is lost if a silent one does. A last word that only levels the votes now holds a run for 1.1 s.
It still counts in scenes, and against a rise of trust, for up to 10 s. Dropping the whole word early was rejected on paper, since that is what verified phantoms in a dropout.

| seconds to the flag; witnesses, silent accomplices | 0.5.0 | now |
| --- | --- | --- |
| a hidden truck: 2, 1; 3, 2; 4, 3 | 2.8 | 2.8 |
| a hidden truck: 3, 3 | 3.1 | 9.7 |
| a phantom person, in a street with no real one: 2, 1; 3, 2 | 2.3; 2.4 | 7.5; 8.7 |

The second row is the price of sparing one of an honest majority whose radios fail. The third is no matter of last words: witnesses that lacked a person whom two saw pass for cameras at night.
Among real people that liar is caught in 3 s. Before WD3 was mended, the last cell was over 20 s, and that was also how accomplices that spoke now and then kept a liar free.

## WD3: what two once saw

A refusal needed 10.75 nats, and not 2, for 20 s after two witnesses had last seen a person. Two misses never give as much. A track already forgot its witnesses once nobody listed it and two saw its place empty.
It now does so too if one vehicle lists it, two miss it in a good view, its belief is under 0.4, and 3 s have passed. The catch went from 21.2 s to 5.0 s, and to 2.9 s if she walks away from her copy.
Of 10,005 honest drives on flatland and raycast, 48 were accused with and without it, and 49 with a wait of 1 s. The car that was never caught was no case of this: in that layout a new phantom car goes free too.

## WD4, a follower at 3 m, and a long spell without judgement

- A train's box held whatever touched it in line, so its witnesses never denied a truck at its end. What one vehicle alone lists must now lie within it. The catch takes 2.4 s, as in 0.5.0.
- The gap that wagons keep at speed was allowed for a vehicle's own load too. That spared nobody, since such a vehicle was flagged at its first stop anyway. A load must touch.
- The dossier's list of places is too vague after 4 s. A source already kept the tracks that a lost report had dropped, and now adds those that an unjudged report drops.
