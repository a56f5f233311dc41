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

## Receipts, which are built and not in the product

The commit "Raise the alarm when every disk has gone back behind an operator's receipt (Z7)" has each leader's answer name its lineage and last commit. An operator's directory keeps the newest, and shows it to a leader that lacks it.
On real nodes the alarm then came up when every disk had gone back. What was committed after an operator last looked is still lost with no alarm.

It was taken out because three live tests failed with it: two in test_alarms.py, and `test_a_vehicle_is_restored_without_clearing_its_confirmed_flag`, where `dossier` never succeeded.
In one log the alarm came at the first command after the restart, in every region. Those tests expect a later one, which is the likely cause and was not confirmed. About 45 other tests that put disks back were not run with it. It is the design to take up.
