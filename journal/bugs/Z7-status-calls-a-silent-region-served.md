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

A leader's answer to `status` or a list of flags now has a receipt: its lineage and its last commit. The operator's directory keeps the newest for each region. If a later leader lacks that commit, an administrator's command shows it the receipt,
and it raises the alarm as it does for a member that returns. A vouch or a restore raises none. What was committed after an operator last looked is still lost with no alarm, since nothing that is left differs from a plain restart.

**Tests.** `tests/replica/receipts_test.cpp`, and the control of `test_flags_that_were_lost_with_every_disk_raise_the_alarm`.
