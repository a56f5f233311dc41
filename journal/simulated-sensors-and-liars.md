# Sensors and liars that don't flatter the detector

## The problem

A vehicle meets hundreds of objects in ten minutes, so a false-flag rate of 2% is under 1 in 10,000 for each. Only the
tail of honest errors matters. With misses drawn independently at 1%, a run of ten has a chance of 1e-20, and any
detector looks perfect. A two-state Markov chain is still too kind: on KITTI, pedestrians in clear view had four gaps of
2 s where a fitted chain predicts 0.06.

## The choice

Misses and ghosts come in runs of lognormal length. Two parameters, solved from the measured 90th and 99th percentiles,
also give the measured medians. The rate at which runs start follows from the share of frames to be missed, so range
and occlusion change how often a run starts and not its tail. Past one start in four frames, runs are stretched instead,
and shrink again as the view improves. Otherwise a pedestrian lost at 70 m would stay lost at 20 m.

Production grade is defined only by a floor, so we set the tails to meet it and then measured what 150 vehicles really
meet in ten minutes of `streets.toml` (8ad58f1):

| in clear view | production | research |
| --- | --- | --- |
| frames missed: vehicles; pedestrians and cyclists | 1.6%; 6.1% | 5.9%; 51% |
| a vehicle's longest miss of anything, in frames: median, p90, most | 14, 19, 27 | 83, 132, 247 |
| its longest miss of a vehicle | 9, 13, 25 | 41, 63, 115 |
| its longest ghost | 10, 16, 30 | 36, 97, 304 |
| an object's error, root mean square | 0.36 m | 0.42 m |

That is worse than the floor of 1% and 3%, which the same sensors meet closely on a ring of objects in plain view. In
traffic, an object that has just come into view still has to be confirmed, and many pedestrians are far away. We kept it.

## Liars

- The first liars took any object that was in clear view at one instant. In a queue that is often a glimpse between two
  trucks: 13 of 20 hidden trucks in the pilot were witnessed for 3 s. Watching the target for 1.5 s first (546a4e1) made
  it 17 of 20, in a longer run. This picks easy lies on purpose. The share that is never witnessed says nothing about a liar who picks
  the hard ones.
- A phantom that had left a narrow field of view went on counting as uncaught, although nobody was reporting it. Its
  clock now stops half a second after the last report that carried it, plus any scripted pause (9828969).
- The visible share is an area, so a truck behind a car is about two thirds visible and not "clear". A flat model would
  call it clear. That makes few trucks at the packed intersection fit to hide, and the script for the turn lane uses
  short blocks with lighter queues instead.
