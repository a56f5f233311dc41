# The record's check after the last fix

It ran on 066d788c, with an independent tester's campaign and checker, which are not in this repository. The live tests ran beside it, so the machine was not quiet.

Seven campaigns had 475,180 reports. No flag or decision was lost, no frame fell, and no honest vehicle was flagged. The checker named 62 of 62 planted breaches.
409 liars were flagged, and 9 never were. In `r-traffic`, one liar among thinned senders was caught after 6 s, with two nodes paused, and one object changed its id and back after a power cut (like RL4). Neither was traced.

Each command gives a name, a seed, seconds, nodes and faults.

```
run r-calm 0 50 6 none
LIES=cohide,coinvent,move,class,speed,cotriple run r-over 301 130 6 -absent -zone_absent -long_pause -hung_disk -upgrade -all_vouch -all_hung_disk -all_erase_and_cut -all_add -all_thin_refill
OPERATORS=2 CONVOYS=3 VISITORS=20 run r-black 302 130 5 all_blackout all_vouch old_disk all_power_cut zone_power_cut blank_disk all_failing_power_cut all_most_kill all_thin_refill
TRAFFIC=40 FLEET=thinned,slow RADIO_MS=15 CONVOYS=1 SENDERS=14 run r-traffic 303 130 3 kill term pause isolate all_power_cut old_disk all_tangle radio_out all_slow_disk lossy all_churn publish
OPERATORS=2 CONVOYS=3 VISITORS=25 OLD=0.6.0 run r-mixedver 304 130 5 upgrade upgrade upgrade all_slow_disk quick_kill all_power_cut blank_disk old_disk
GATEWAYS=1 CONVOYS=2 run r-gateways 305 130 5 gateway kill term pause isolate all_power_cut all_slow_disk all_two_kills clock
SPLIT=1 LIES=plain,cotriple CROWD=150 FLEET=thinned,slow CONVOYS=2 run r-crowd 306 100 6 surge starve kill zone_kill all_pause radio_out drain stutter all_power_cut
```
