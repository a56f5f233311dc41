# A report that is wrong in bulk counts as wholly wrong

A black-box test found that a vehicle listing 4 of the 24 objects round it kept a trust of 0.66 after 12 s. A car that it
never reported opens no pair, and doubtful views excuse so many of its misses that it disagreed in under half of its
looks. So its broad Beta settled above a half.

Doubling the weight of every disagreement was considered and not built: it would also push honest vehicles in fog towards
a half. Instead a report with at least four disagreeing looks, which are at least 35% of its looks, counts as wholly wrong.
The two numbers were the first tried.

| | result |
| --- | --- |
| a vehicle that lists 4 or 8 of 24 objects | down-weighted in 4.8 s, and before not within 12 s |
| 750 honest drives on the simulator | 8 flagged by pairs, and none down-weighted by this rule |
| 517 honest drives on the held-out model | 33 flagged by pairs, and none by this rule |

It was not measured with research-grade sensors.
