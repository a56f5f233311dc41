# Scenes for those that only listen

A traffic centre, or a vehicle with no sensors, sends no report, so it got no scene. It needs each segment's at 10 Hz, never stale, with frames that never fall, and with
no word of any vehicle or its trust. A second gateway must cover the first's death within 500 ms.

## Where a gateway gets the scenes

| option | verdict |
| --- | --- |
| The operator feed | Not built. It names vehicles and their trust, so a fleet's gateway would need a second, filtered feed. It comes over TCP with no request to measure its age from, so freshness would rest on clocks |
| A new request that names a segment | Not built. It needs no map in the gateway, but a second way to route, relay and refuse |
| A listener: an unbound sender that lists nothing, at a place on the segment | Chosen. `client::Core` already finds leaders, drops falling frames, takes deltas and measures 150 ms on its own clock |

The price is one request for each segment every 100 ms from each gateway, and a key file that must be written again after a new map.

A bound vehicle's own topic was first drafted as the answer to its own report. That has the node encode, and the gateway decode and encode again, one scene for each vehicle.
It now gets the listener's scene of its segment, which is encoded once.

## Two gateways on one topic

Each asks at its own instants, so with both publishing a subscriber gets every segment twice as often, and equal or falling frames. The live test fails on just that when nothing fences them.
Heartbeats alone can't prevent that: a paused publisher wakes and sends before it reads. MQTT has a real fence, though. A broker closes a connection when another takes its
client id. So the publishers share one id, and a new holder publishes only scenes that it asked for after it was let in. Heartbeats only decide when to try.
They carry a count of the roads served, so that a gateway that is cut off from part of the cluster yields.

Degraded scenes are withheld, since one gateway can't know that such a frame is above what another published.

With 40 vehicles, five nodes, and a load average of 50 on 32 cores, a run that paused the publisher, woke it, killed its successor and then a leader gave 10,092 scenes.
No frame fell, the longest gap was 360 ms, and each scene reached `mosquitto_sub` with at least 105 ms left. A dead broker leaves a gap for as long as it is dead.

## The CPM

Both common stacks refuse a message with an unknown container, and skip an extension addition. Ours is the payload's 32nd, so that a later edition's own don't meet it.
A mark on each object would cost six bytes as an addition, and a plain receiver would not see it, so the status is in `objectPerceptionQuality`.

Vanetza's decoder (commit 6aabc601, built outside the project) read every message of scenes with 0, 1, 7, 40, 200, 201, 1,700 and 6,000 objects, passed its own check of
constraints, and gave each object. In the same process and in turn, a CPM of 40 objects (1,213 B) took its asn1c code 56.3, 56.4 and 56.5 us, and ours 3.9, 2.4 and 2.4.
Each is the best of 20 passes, on a busy machine. No outside stack has read scenes in the older dictionary.

## A wrong guess about the deadline

`late_after` first came from the gateway's time of day alone. The independent check stepped that clock forward, and 93 scenes went out that claimed another hour.
It is now the earlier of that and the frame's own time plus 150 ms, so the gateway and the leader must both be fast.
