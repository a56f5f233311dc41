# The first day

**The problem.** Every scenario equipped 70% of its vehicles, and its liars waited for two witnesses. A pilot starts with 5%, and its liars don't wait. No sender could give only its position, and no sensor could be placed.

## What is simulated

Senders of only their position are a class of their own, and not a sensor with no range, since 20,000 of those would each survey the street. They draw from streams of their own, so `town` and `mixed-fleet` give the same recordings as before, byte for byte.
A phone is 2 to 4 m out on each axis, and the error drifts. `fleet` has such senders decline objects, as a gateway does.

`build/day-one` scores a sample of true objects each second. An object whose segment has no scene counts as not shown.

## Where a phantom stands

A liar takes its first chance. With one reach of 25 m from a sensor, every phantom stood on the rim of that circle, on the way in, where a second lidar is about 40 m off. Eight of the 13 that went free were witnessed for under 2 s.
Each liar now draws its own reach, so that phantoms spread over the ground on which people are counted. That changed the scenario and not the service, and it is most of the difference between missing the aim of 80% and meeting it.

| phantoms at equipped junctions | seeds | flagged |
| --- | --- | --- |
| on the rim | 101 to 106 | 16 of 29, or 55% |
| spread over the circle | 101 to 112 | 48 of 58, or 83% |

Two that went free though they were witnessed for over 10 s were read. One stood among six or more real people. For the other no witness counted as covering the place, and that was not traced.

## First figures

These are at 5%, on seeds that guided the work above. They are from before the learned ratio, and before a sender's own place was kept as a range.

| | seed 100, ten minutes |
| --- | --- |
| people and riders verified at equipped junctions | 92% |
| in the whole city, shown and verified | 42%, 14% |
| moving vehicles, shown and verified | 87%, 26% |
| senders accused | 14 of 567: 13 of 97 phones, 1 of 36 sensing vehicles, and none of 418 other vehicles or 16 lidars |

Of 35 ghost senders that were witnessed for 3 s, none was caught in that time, and 10 of all 36 were ever flagged.

In 30 s, senders have null trust for 2.8% of the time, mostly as `overdue`. Enrolling those with no sensors as thinned made it 2.5%, so that was not taken. It may be mostly each sender's first second, which a long drive would show.
