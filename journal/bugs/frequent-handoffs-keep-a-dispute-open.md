# Frequent handoffs keep a dispute open

**What showed.** In `fault-simulator --zones 3 --narrow --seed 15`, a majority restarted a region, and an honest car was still on probation 42 s later. Its trust stood at 0.40 while its broad Beta rose to 0.95.

**The cause.** Two of its tracers had opened a phantom's pair in the second tier, and trust does not rise while a pair is open. A pair did not close while its vehicle was `resuming`, since slow witnesses may have no votes yet.
That car changed holder every 1.2 s, so it was always resuming. 0.7.0 has the same rule, but there it only kept a trust from rising. With probation it kept the weight away.

My first guess was the new wait for silent witnesses, which no clock ends. Printing each report's verdict showed no doubt at all.

**The fix.** A report that shows the lie to be over is evidence whoever else is heard. Resuming now delays such a pair's end only until it has been quiet for 4 s, which is later than it would end with no handoff. A pair that nothing has shown to be over still waits.

That seed is in every run of the tests, and failed before. The change was not measured on paired seeds.
