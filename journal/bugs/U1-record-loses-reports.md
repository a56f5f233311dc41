# U1: `record` loses most of a recording after a stall, and does not say so

Found by a tester of 0.4.0.

**How it showed.** The recorder was suspended for 15 s of 25. It wrote 4,200 of 9,999 reports, and exited with 0.

**Cause.** Reports were numbered from 1 for each subscription. A link that was made again began a new one, so nothing showed the gap. Nor could a loss at the very end show.

**Fix.** Each lane counts the reports that it takes, by region and make, whether or not anyone records. A report's number continues that count, and the lane gives the count
at each subscription and before each status. The recorder asks every node twice a second, and once more at the end. If a region went unheard for over 2.5 s and a node
stayed silent or restarted, the loss can't be counted: the recorder names the node and exits with 1.

**Cost.** One more hash look-up for each report, and two status questions a second to each node while recording.

**Test.** `tests/live/test_lost_feed.py`.
