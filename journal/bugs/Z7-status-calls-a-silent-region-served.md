# Z7: `status` called a region served while it served nobody

## The problem

After every disk was restored from a copy, `status` said that all regions were served, and no vehicle got a scene. The epochs had
gone back with the disks. Each leader committed and answered, and each client dropped the answers, as it must drop any frame that is not above its last.
"Served" meant only that a leader had a majority. `tests/live/test_unserved.py` stages it on three nodes: no report of a drive gets a fresh scene.

## Options

None but the last was built.

| sign | why not |
| --- | --- |
| a request names a frame of a later epoch | A client that restarts has its last number from a file, and names no frame. A restored region can also count the same epoch again |
| the count of stale answers | These answers are on time |
| **vehicles report, and none names a new frame that this leader sent on time** | chosen |

Each request already names the last frame that its vehicle took, as the base for a delta. So the leader needs nothing new on the wire, and the same sign shows
a downlink that is cut, and a leader whose every answer is late or a refusal. It takes ten reports and 2 s.

## What it may not do

A lone vehicle with a deaf radio, or a liar, can give this sign in an empty region. So it changes only what `status`, `up` and the console say.
`status --wait`, `vouch` and a rolling restart still go by leaders and replicas, and no vehicle can hold them up.

A region that has no vehicle counts as served, and so does one in which a single vehicle takes scenes. That a restore of every disk brings back a flagged
liar's trust, and raises the alarm only where another region knows better, is not changed.

## Receipts

A leader's answer to `status`, to a list of flags or about a dossier has a receipt: its lineage and its last commit. The operator's directory keeps the newest for each region, and a console or an archive renews them all the time. If a later leader lacks that commit,
an administrator's command shows it the receipt, and it raises the alarm as it does for a member that returns. A vouch or a restore raises none. A viewer's receipt is not taken, since a forged one would take a region's weight.

The first version was taken out when three live tests failed with it. Run against all the tests that put disks back, six did. Each stages a loss to test another witness, a member or another region, and the receipt now spoke first:
the whole region then waits for `vouch`, where those tests expect one vehicle to be named, or no alarm yet. They now delete the receipts, and `test_receipts.py` has the same losses with them.
That file also showed a gap in the first version: a decision had no receipt until the next command, so a confirmation could be lost with no alarm.

**What is left.** What was committed after an administrator's tool last looked is lost with no alarm. Every disk and every directory is then just as after a plain restart at the time of the copies. Vehicles know better, but
one liar could then take any region's weight, so their word goes only to `status`.

**Cost.** Each answer has up to 800 bytes more for each region that the node leads. A command that has seen a new commit writes one file, and one that goes on running does so every 5 s.

**Tests.** `tests/replica/receipts_test.cpp`, `tests/live/test_receipts.py`, and the control of `test_flags_that_were_lost_with_every_disk_raise_the_alarm`, whose other case shows what is left.
