# Existence grows with witnesses

## The problem

A track's Beta takes one round of evidence from each witness in each round, and remembers ten. So one vehicle that repeated itself filled it in about a second, and its lone claim had an existence of 0.976, the same as three witnesses gave.
A driver who weighs an unverified object by its existence was misled. A sensor's errors come in long runs, so its repetitions are not independent evidence.

## The options

| option | outcome |
| --- | --- |
| Shorten the Beta's memory where there are few witnesses | Not built. The memory is also what keeps a real person from being refuted by a few rounds of misses, and what decides merges and lingering |
| Scale the shown value by the scene's count of witnesses | Not built. That count is not committed, so a takeover would change the existence |
| **Keep the Beta, and count at most 2.5 rounds of it for each unit of trust behind it** | chosen |

The trust behind a track is one byte. It rises at once, fades as the evidence does, and is saved in a column that 0.7.0 skips. A round that 0.7.0 saved is restored with the old values.
At a trust of 0.9, one witness gives 0.91, two 0.95, three 0.965, and five or more 0.976. So one vehicle's word is worth about its trust. A group has one vote, and so counts once.
The thresholds of `verified` and `refuted` read the new value, which differs little at 0.65 and 0.4 where two or more vote.

## Numbers

Twelve runs of 40 s on new seeds, half in the town and half with the mixed fleet, each with 25 liars, beside the parent commit. Every figure was the same to the digits shown.

| | liars in 3 s | accused | covered objects verified | honest entries with null trust |
| --- | --- | --- | --- | --- |
| town | 116 of 120 | 0 of 570 | 95.24% | 0.32% |
| mixed fleet | 89 of 106 | 0 of 672 | 94.04% | 0.83% |

## What is left

0.91 is not calibrated: nobody has counted how often a lone sighting is real, and that depends on the make and the class. A lower figure would also need new markers in the fault tests, which take over 0.9 for a firm belief.
