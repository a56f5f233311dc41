# BK5: a new leader's first scene has a misplaced truck at the prior, and not the believed one

Found by fresh seeds of the fault simulator, as seed 50000389 shortly before cf2f8cb. It fails with [G8's](bug-G8-fresh-seeds-fail.md) last fix switched off too. **Open.**

**How it shows.** Two vehicles' clocks are 4 and 7 s ahead. A leader is paused for 0.4 s, its successor is paused 50 ms after it takes over, and the first leads again. Its first scene has one truck, 7.6 m out, at the prior,
and seen 20 ms ago. The scene is not degraded. Whether it was stale or truncated was not looked at.

**Likely cause.** A postdated report is taken to be measured as it arrives, however long it waited, so it begins a second track. The believed track was saved over 0.6 s before, and is not shown until it is seen again.
No fix has been tried.

**Test.** None. A pinned seed stops failing when the service changes, and no script has been written.
