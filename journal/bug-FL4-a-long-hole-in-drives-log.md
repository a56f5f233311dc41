# FL4: under random faults, `drive`'s log lacked 2.4 s of scenes in a row

Found by CI, once, in `test_random_faults_around_a_crowd_break_no_promise[0]`, on a quiet machine. **Open, and not traced.**

`drive` said that it lacked 9.5 s of scenes where a leader's feed began or ended, at most 2.4 s in a row, and exited with 1. The test allows under 2 s, and is unchanged. The record passes every check of promises 1 to 4, and every vehicle was served again.
The run also had 22 flags, which nobody has compared with the truth. No test shows the hole at will.
