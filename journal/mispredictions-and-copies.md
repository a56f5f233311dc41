# Mispredicted branches, cold tracks and copies

## The problem

With the new tracker and judge, a report cost 1.26 times 0.3.0's CPU on 8 nodes and 0.95 on 120, against targets of 0.8 and 0.65. A profile of
1,600 vehicles on five nodes was flat. Of 162 us a report, the tracker took 38, the kernel 25, trust 22, sight 16, fusion 10 and the wire 9, and only
one function took over 7. A report asks for 24 views, of which 4 are repeats and 8 are of hidden objects, and shades 110 boxes for them.

## Each change alone

The machine was shared and has no cycle counters, so these are samples of time in the functions concerned, from one run or two. They are about 1.5 times
an idle machine's, and move by 10% between runs. The first three changes left the log of a replay of 48,000 reports the same, byte for byte. The others
change no arithmetic.

| kept | us a report |
| --- | --- |
| Shadows: copy the boxes in the way into one block, and shade sixteen at once with no branches (9d3759a) | 13.5 to 7.2 |
| Trees: compare floats as integers that sort alike, which halves the wait at each level (9d3759a) | 3.9 to 2.7 |
| Shared shadows: scan a short list, and remember each answer (4fad4c4) | 2.7 to 0.4, and 1.3 to make the list |
| A scene's cut: filter with no branches, then fetch tracks eight ahead | 6.9 to 3.0 |
| Association: ask for each candidate's track as it is counted | 3.6 to 2.6 |
| Working files: keep the message between rounds, and copy only changes into it | about 2 less |

| tried and dropped, uncommitted | result |
| --- | --- |
| Shading one box at a time, with the rules as vector lanes | 13.5 to 9.0 |
| Remembering each exposure inside `Shadows` | It saved the 17% of repeats, and cost as much in mispredictions |
| Unrolling the walk of the trees, still on floats | No gain |
| `box_of` and `matter_of` without branches | No gain |
| Fetching claims' tracks in `Looks::fill` | No gain. Association has already waited for them |
| Link-time optimisation with x86-64-v2, on an idle machine and 8 nodes | 94.8, 96.4 and 103.4 us, against 103.5, 103.2 and 101.4. Perhaps 5%, but the ranges overlap |

The last is worth more runs, with each half alone. It would slow the link of every test, and v2 would shut out the oldest processors.

## Together

On the idle machine, three runs each, 8 nodes went from 1.26 to 1.22 times 0.3.0, and 120 nodes from 0.95 to 0.92. **Both targets are still missed.**

I had expected 12%, the sum of the rows, and got 3 to 4%, which is no more than the spread of 0.3.0's own runs (81 to 89 us). Three later runs on 8 nodes gave 97, 106 and 111 us,
against 102 to 107 before this work, so the gain on an idle machine is not proven. I did not find out why. The judge was retuned
between the two measurements, and may cost more. Mispredictions and cache misses also cost most on a busy machine, where the profiles were taken. An idle
machine should have measured the first change before I made the rest.

## What is left

No function now takes over 5%, so local tuning won't reach 0.8. Each report still makes about 110 looks and boxes, of which a fifth are given a view, and withdraws and
casts all its votes. The bytes of views and of working state, which limit a junction on one core, are as they were.
