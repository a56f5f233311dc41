# A hung node restarts, and a revoked one stays down

## Revoked (Z17)

A revoked node exited with 2, as one does whose port is taken, so systemd started it twice a second for ever. A limit on starts would
also give up on faults that pass. It now exits with 3, which the unit does not restart. So does a program that can't speak the format in force.

## Hung (Z18)

One stuck lane removed every lane's metrics, to keep sums from looking like reset counters, and nothing restarted the node.
A stuck lane now keeps its last figures, but for the regions that it led, which would hide an unserved region.

| who ends the node | covers | lacks |
| --- | --- | --- |
| whoever polls `/health` | any supervisor | most causes of a 503 lie with peers, so a partition would restart everyone |
| systemd alone, told only while every lane turns | the whole process | other supervisors, and a word on which lane |
| the node aborts for a lane, and systemd watches its main thread | both | nothing restarts a node that `up` started |

The last was built. It counts 20 watches and not 20 s, so a node that was paused does not blame its lanes. A lane's first turn gets ten
minutes more, or a large store could make a loop of restarts.

An alert on `healthy` must wait out an ordinary recovery, which is longer than a hung lane now lives. So `lanes_stuck` has an alert of
its own, and 20 s is longer than the 15 s between scrapes.

The test stops one thread with ptrace, so the program has no hook. The supervisor in the tests reads the unit's settings, and is not systemd itself.
