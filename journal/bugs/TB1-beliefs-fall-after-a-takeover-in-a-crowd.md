# TB1: beliefs in people fall after a takeover in a crowd

[An earlier entry](../a-twin-takes-an-inherited-belief.md) said that people trade tracks once their votes are gone, and that a restored track should hold its place. That was a guess, and it was wrong.

Each row is `takeover_beliefs` with seeds 1 to 4, on 14 s of `intersection.toml` at seed 77, with about 14,800 firm beliefs. Each change was a line or two, and was tried alone.

| | vehicles lost | people lost |
| --- | --- | --- |
| before | 3 | 73 |
| a restored track holds its place until it has 3 votes; 8 votes | 2; 3 | 74; 73 |
| reports are aligned with restored tracks | 2 | 65 |
| a restored track counts as well supported until two see it | 2 | 73 |
| the control: the same outage and backlog, and the same leader | 0 | 1 |
| audiences are counted in each of the first rounds | 3 | 70 |
| a partial view is no miss, however few see the object | 2 | 70 |
| **a partial view is no miss unless the sender is known to have listed the object** | 3 | 12 |
| misses that only outnumber never lower an inherited belief | 2 | 0 |

After three failures we printed the losses. In the seed that we read, each of 23 people had kept her track and her place, and her own belief had fallen to about 0.58.

**Cause.** In a crowd, many have a partial view of each person, so those that never listed her cast no miss. A new leader knows no last lists, so it let them all cast one, and they outnumbered those who saw her.
The last row hides that and leaves the misses in the ballot. It would also keep the belief in an inherited phantom of three colluders, so it was not taken.

## Vehicles

About 1 belief in 5,000 was a vehicle's that was lost. In the one that we printed, a doubted track had taken its place. Three things were changed, each with a test in tests/tracker/inherited_beliefs_test.cpp.

1. **The first finder placed the track for all.** Nobody has aligned a new leader's first report, and each later sighting was weighed by its distance from that one. The first sighting of a restored track now has a sixteenth of its weight, which also widens the gate.
   This is also the cause that we could stage for a slow clock at a restart, which left a truck 3 m ahead.
2. **A denied track cost no more than a new one,** since its misses are not saved. It now does.
3. **A track that was drawn onto its neighbour merged with it.** That was the cause of all four losses that we traced in a print of `Tracks::merge`. A sighting that finds no track now takes one that was restored there, unless two witnesses see that elsewhere.

| 24 seeds, 89,000 firm beliefs | vehicles drawn away | one car that honest misses lower to 0.6 | people |
| --- | --- | --- | --- |
| before | 3 | 3 | 43 |
| 1 and 2 | 4 | 3 | 45 |
| all three | 2 | 3 | 47 |

So the staged cases are mended, and the crowd's rate has not measurably changed.

## The rest

A print of each loss showed two causes. A partial view is no miss only if many see the person, and the first to report to a new leader find nobody who does. Their misses then outnumber the sightings for a round.
And two believed people merged, since a few first sightings had drawn them together before any report listed both.

So for three rounds, a count of heads neither lowers nor raises an inherited belief, and no two inherited tracks merge. Since it can't rise, the phantom of three colluders gains nothing, which was the fault of the option above.

Each row has 120 vehicles and 1,000 people a kilometre, at seeds 77 and 78, with seeds 1 to 6 of `takeover_beliefs`. The second column checks that the losses are not just put off. All that were lost were people.

| | lost in 0.3 s, of 18,000 | lost in 0.8 s, of 11,700 |
| --- | --- | --- |
| before | 10 | 16 |
| heads don't count | 6 | 4 |
| no merges | 6 | 15 |
| **both** | 2 | 5 |
| the control: the same outage and backlog, and the same leader | 2 | 8 |

A change of leader now loses no more than its outage does. `test_changes_of_leader_in_a_crowd_lose_at_most_one_firm_belief` is a plain test.

The three rounds are not saved as a sign that a report told two tracks apart. Otherwise two quick takeovers would make them ten.

**On new seeds** the gain was smaller. In eight runs at seeds 4101 and 4102, lost beliefs in people fell from 3 to 1, of 12,900 beliefs. Those in vehicles stayed at 6, all at the first seed, and were not traced.
