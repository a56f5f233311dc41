# Seeds only steer

## The problem

[On a thousand machines](ten-times-the-pilot.md#the-run-on-a-thousand-machines), a slow network had every node dial every other, which
slowed it more. The fault simulator has five nodes, so it could never show that. `tests/faults/long_road.h` runs the real hosts and clients
for any number, with a region for each node, and holds the first message between two nodes for as long as a test likes.

Two things made the links. A seed relayed for vehicles all over the city. And any node whose mail went unanswered asked that region's
other members and then its spares, which turns each link to a vehicle's home into six. We had blamed the first alone.

## Options

The median node's links a second after the first dials end. Ten vehicles a region appear at once, and know only their seeds.

| | 120 nodes | 120, dials take 2 s | 400 nodes | 400, dials take 2 s |
| --- | --- | --- | --- | --- |
| before (ff1a981) | 67 | 118 | 91 | 351 |
| a stranger to the region only steers | 39 | 77 | 44 | 119 |
| and at most 12 nodes are awaited in searches (7e931bf) | 39 | 56 | 44 | 67 |
| the same, with the client of 0.1.0 | 39 | 56 | 44 | 67 |

- **Steering** needs no new message: clients have always followed the steering of an `unserved` refusal. Members and spares still relay, so
  that a region that has moved is found, and a cluster of up to six nodes relays as before. The price is a second round trip for a first
  report. A budget of relays for each seed would have saved that while it lasted, and was not built: it needs state, and still dials.
- **A window, and not a rate**, bounds searches. A live member answers at once and frees its place, so a failover doesn't feel it. In total
  silence a node asks three new nodes a second. A cap on dials in the mesh was not built, since it would hold up a takeover's links too.
- **Asking seeds ever more slowly** changes no link, as the last row shows. It spares the seeds the certificates, and leaves more of an
  unserved vehicle's reports for its own contacts.

A seed knows only the cluster file, so its steering may name a dead leader. So the client ignores a seed for a second after any scene of
that region. With 300 ms, our first try, three of ten vehicles lost an extra report as a lone follower stood in.

The new tests also found an older fault. A seed relayed to the region that the client named, so a vehicle that drove out of a region with all
three nodes down was never served again until one came back. A node without that region now goes by the vehicle's position.

In 20,000 seeds of the fault simulator from 100000, none failed, before or after. The slowest recovery was 1.6 s before. It is 1.6 s now
but for seed 105039, at 3.1 s, where a replica was slow to catch up. We did not find why. The registers use none of the changed code.

## On separate machines

With 12,000 vehicles on 384 machines, the jam at the start lasted 4 s and cost 123,000 reports, against 5 s and 208,000 at ff1a981. After it 99.995% were fresh. That run had a median of 196 links at 10 s, against 347
before. That is far more than the 105 that the test gives for 400 nodes and as many vehicles a region. The likely cause is that 329 leaders
changed in the jam, and each new one wrote to its vehicles' homes. In steady running a node keeps about 110, which we take to be mostly homes.

## What is left

- Only one size ran on separate machines, and there the old code's jam lasted just 5 s. The run on a thousand was not repeated.
- Links to homes follow a node's vehicles and handoffs, not the city's size, but they are many. Each is a cold path on such a network.
- The killed leader's gap was 764 ms, as it was 723 on a thousand. Its successor fell silent for a moment in another region too, so its
  dials to homes may have taken its one core. [A later run](links-to-homes.md) points the same way.
