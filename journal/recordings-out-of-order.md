# A recording that is out of order

A recording sorted by vehicle lost 87% of its reports as late, and `replay` exited with 0.

Sorting every recording is wrong. Without `arrives`, the file's order is the only record of arrival, and sorting by `t` would hide a
slow clock. So a recording is out of order only if it goes back at a vehicle's first report (or that vehicle's own time goes back), and
stays behind for half a second with no report at the front. A slow clock never does that, since the others' reports come between.

The first version (179bda9) only refused such a file, with the command that sorts it. But joining each vehicle's log is the natural
way to make a recording, so a file is now read through a sorted index. To spare ordinary files a second reading, the index is built only
if 256 evenly spaced lines are out of order. A pipe can't be sorted as it is played, so there the refusal stays.

## One rule

Two heuristics then grew side by side: one guessed whether a whole file was joined, and one voted on the time among the next 128 lines.
Each patch caused the next bug (TV3, RV2, RV4, XV2, XV3). Both are gone. A line now arrives when it says, unless its clock is shown to be
wrong, and the lines are sorted by arrival. No verdict is passed on the file as a whole.

At each line, every sender that is reporting knows that the time is between its last line and its next, and the medians of those bounds
are the line's place. A clock is wrong where its lines stay to one side of their places while the others' time runs on beside its own.
In a batch, a stall or a joined part the others' time stands still. Senders that are mostly wrong then lose their votes, and the places are found again.

It was tried on 2,000 random fleets of each of four kinds, with 4 to 150 vehicles at 1 to 10 Hz. tests/records/timeline_test.cpp runs 300 of each.

| version | wrong clocks | and a stall | batches and joins | reversed or shuffled |
| --- | --- | --- | --- | --- |
| compares the time that passed from end to end | 17 fail | 19 | 505 | 0 |
| compares it step by step, and allows a sender its own period | 18 | 23 | 24 | 0 |
| ignores steps back, and wants five lines of a clock that is otherwise right | 3 | 9 | 0 | 0 |
| wants them only if the clock is right for half of its lines | 0 | 6 | 0 | 0 |

The last six misplace only the wrong clock's own lines. The test leaves that out for fleets of four, where one stall and one wrong clock
leave no majority. Where most senders share a wrong clock, it is taken for the right one, since nothing in the file says otherwise.

A fifth kind has clocks that are set midway, and so keep their votes. No right clock was moved. In 5 of 2,000 some of a wrong clock's own lines were misplaced.

The cost is memory: about 130 bytes a line while a file is read through, and 40 afterwards. A file in order used to take none.
