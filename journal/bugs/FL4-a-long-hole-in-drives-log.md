# FL4: under random faults, `drive`'s log lacked 2.4 s of scenes in a row

Found by CI, once, in `test_random_faults_around_a_crowd_break_no_promise[0]`, on a quiet machine. **Fixed on Linux 6.15 and later, and open on older kernels.**

**How it showed.** `drive` said that it lacked 9.5 s of scenes where a leader's feed began or ended, at most 2.4 s in a row, and exited with 1. That is one hole in each of the junction's four segments. The test allows under 2 s, and is unchanged.

**Cause.** TCP doubles its wait after each lost retransmission, so a node whose feed was cut tried again after 0.2, 0.6, 1.4 and 3.0 s. A cut of 0.7 s and one more lost packet therefore silenced the feed for 3 s, while the node served vehicles.
If it died in that time, its scenes died with it. If it handed over, they came after its successor's, and the log, which keeps frames in order, left them out.

**Evidence.** The failing run was not captured, and 37 more runs of its seed had no hole over 0.3 s. Nine of those had extra losses, which did not bring it on. So this is a cause that fits, and is not proved to be that run's.
- Packet captures of 28 plain runs show a feed that stood still until the third retransmission in 25, after cuts of under a second.
- The seed deafens a node that sometimes leads for 0.6 s, drops a tenth of all packets when its third retransmission is due, and stops two nodes when the fourth is.
- It shows at will with the same crowd. Cut the leader's link to `drive` from 0 to 0.8 s and from 1.2 to 1.65 s, and stop the leader at 2.75 s. The log lacked 2.7 s in a row after a kill, and 2.8 s after a handover. Without the second cut, or with the fix, it lacked nothing.
- Redialling was not slow in those captures: a restarted node that took over a second to link was paused or cut off meanwhile.

**Fix.** Every link limits the wait to a second, with `TCP_RTO_MAX_MS`. That is the lowest that Linux takes. A cut of up to about 4.4 s now costs no scene if the leader stays, where the limit was 3 s.

**Cost.** A link that gets no acknowledgement sends one packet a second until it is given up. A cut of 2.5 to 3 s is noticed to have healed 0.4 s later than before.

**Left.** Older kernels, Debian 12's among them, refuse the option. Redialling sooner would discard what waits in the link, and so lose scenes after cuts that now cost none. A cure for them needs nodes that keep their scenes and send them again, which was not tried.
On any kernel, what a leader has not sent when it dies is lost, and `drive` says so.

**Test.** `test_the_feed_resumes_whole_after_a_cut_that_took_four_retransmissions` in tests/live/test_lost_feed.py. It is expected to fail on the older kernels.

**The flags.** That run had 22. Its scenario has 30 liars, and in 37 runs of the seed every flag was a liar's.
