# A recording that is out of order

A recording sorted by vehicle lost 87% of its reports as late, and `replay` exited with 0.

Sorting every recording is wrong. Without `arrives`, the file's order is the only record of arrival, and sorting by `t` would hide a
slow clock. So a recording is out of order only if it goes back at a vehicle's first report (or that vehicle's own time goes back), and
stays behind for half a second with no report at the front. A slow clock never does that, since the others' reports come between.

The first version (179bda9) only refused such a file, with the command that sorts it. But joining each vehicle's log is the natural
way to make a recording, so a file is now read through a sorted index. To spare ordinary files a second reading, the index is built only
if 256 evenly spaced lines are out of order. A pipe can't be sorted as it is played, so there the refusal stays.
