# Replaying a real detector's errors

Every generator drew its errors from distributions that we had chosen, so a judge that passed on all four could still
fail on a real lidar. The replay takes the errors from a labelled log and the traffic from the simulator.

## The design

Fitting distributions to the log would lose what matters: the tails, and ghosts that come back. Replaying whole KITTI
tracks would tie an error to a range and an occlusion that the simulated object doesn't have. Neither was built. The log
is cut into bins by class, range and occlusion, and an object reads its bin at the step number plus an offset of its
own. That needs no state, and an object that flickers between two bins resumes each where it would have been. It cuts a
run of misses where the object changes bin, which flatters the detector a little.

KITTI's labels have no camera motion, so ghosts are chained in the camera's frame and replayed standing still. The
tracker is told which object each detection is of, so it never swaps two tracks.

## The score that counts as a detection

The first guess, 2, was too low. Over all 21 sequences:

| least score | ghost cars, pedestrians in a frame | recall of clear pedestrians at 15 to 30 m |
| --- | --- | --- |
| 1 | 0.54, 0.26 | 0.85 |
| 2 | 0.26, 0.11 | 0.81 |
| 3 (kept) | 0.12, 0.04 | 0.72 |
| 4 | 0.05, 0.01 | 0.56 |

## What it showed of 0.3.0

One make, the default split of sequences, and small samples. Bologna had 670 honest vehicles for up to 150 s and was
calibrated on 150 s. The crossroads had 250 for 180 s and was calibrated on 600 s. Accusations are scaled to ten minutes.

| | accused | hidden trucks in 3 s | phantom pedestrians in 3 s |
| --- | --- | --- | --- |
| Bologna, default | 64% | 7 of 8 | 4 of 25 |
| Bologna, calibrated | 0% | 0 of 9 | 0 of 26 |
| Bologna, no tracker, default | 93% | 4 of 6 | 5 of 20 |
| crossroads, default | 8% | 33 of 33 | 7 of 51 |
| crossroads, calibrated | 0% | 0 of 33 | 13 of 53 |

Ghosts caused 89 of the 95 accusations in the first row. An earlier throwaway replay had found 73% with a tracker and
49% without. This one agrees on the first and not on the second, and the cause was not looked for.

The crossroads looks far kinder than Bologna. Its runs of 30 s accused about as many as those of 180 s, so the
accusations seem to come before a dense region has learnt its ghosts, and a rate scaled from short drives overstates
them. Measure real errors on both kinds of traffic.
