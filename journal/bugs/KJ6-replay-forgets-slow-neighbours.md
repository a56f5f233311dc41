# KJ6: `replay` takes the weight from slow witnesses across a boundary, and refutes a real person

Found by a tester of the judge's last fixes. 0.4.0 has it too. Running nodes do not.

**The promise.** Colluders deceive only where they outnumber the honest witnesses, and `replay` drives the same `Region` as a node.

**How it showed.** Three honest vehicles at 1 Hz see a person on a boundary, and two at 1 Hz in the other region stop listing her. In two phases of four, `replay` shows her as refuted in about 100 scenes. In all four, nobody is flagged.
With one region, or on three nodes, she is never refuted and both hiders are flagged. Three inventors at 1 or 2 Hz often go free in the same way.

**Cause,** from a trace of the batches. A region that is not `durable` never listens, so its neighbours send no pulses, and renewals go only with views. A slow witness's stamp then lapses after 295 ms whenever
neither side has a report for that long. A region with slow voters should pulse all the same.

**To repeat.** Let regions meet at x = 0, with the person at (0, 0), the hiders 15 m to the west and in step, and the others 20 m to the east, at random phases.

**Fix.** A region that is not durable pulses to each neighbour for which it has a slow witness's stamp to renew. Nodes are durable, and send what they did before.

**Cost.** A replay of slow senders near a boundary passes a small batch every 60 ms.

**Test.** `test_slow_witnesses_keep_their_weight_across_a_boundary` in tests/live/test_replay.py, which failed in four phases of five without the fix. The tester's script now flags both hiders, and refutes nobody.
