# Traffic that holds 300 vehicles at one junction

## The problem

The pilot needs 300 connected vehicles at one intersection for ten minutes, with queues, turn lanes and a flow of
vehicles in and out. It must come from a seed, cheaply, on every load generator. SUMO would have to be installed
on each and hold a steady number at one junction, so it serves as a second source of traffic and not as the first.

## Holding the number

A saturated junction left to itself swallows the city's traffic, and a queue of 300 mixed with unconnected cars is
300 m long. Steering drivers towards it from the next junctions would be a control loop with over a minute of delay. We
didn't build either. Each arm has a gate instead, which by turns lets traffic through and sends both sides back, and
admits a vehicle only while the count is low. Over 120 s the count stayed between 298 and 302, and 322 different
vehicles were inside. That exchange is slow: the hot region has many reports and few handoffs.

## What failed

- **Gridlock** (0a98f30). Going straight on leads round a closed loop, and turning drivers could fill one. They now
  need 40 m to spare (546a4e1).
- That was our first guess at why vehicles stood still for the whole run, and it didn't cure it. Nor did running the
  right turns with their own street's left turns. Counting entries to the left-turn lanes did: 26 at the start, and none
  in the next 30 minutes. The junction took longer to clear than the turn phase lasted. Every phase now gets 6 s of green
  however late it starts (fae55af), and there were 145 entries.
- **The gates let nobody in** for the same reason: of 300 inside, 301 were ever there in 100 s.

## A target that can't be met

120 regions on 60 km are 500 m each, so a new region every 20 s would take 25 m/s in town. Our traffic averages 9 m/s.
We cut regions into three segments, which gives a new segment every 20 s and a new region every 63 s. A test of
handoffs at a higher rate needs the weavers, or shorter regions.
