# Codecs for standard messages

**The problem.** No real vehicle speaks our protocol. Fleets send ETSI's CPM or SAE's SDSM in UPER, or Orange's JSON. The ASN.1 modules can't be part of the project, Debian's asn1c misreads
ETSI's originals and accepts values beyond their range, and its code was measured at 53 µs for forty objects, which is two cores at the pilot's rate.

## How a message is described

| option | why not, or why |
| --- | --- |
| asn1c on rewritten modules | not built: generated code, the two dictionaries' names collide, and ranges need a second pass |
| a reader and a writer by hand for each message, which skip what we don't use | not built: every layout would stand twice, and what is skipped can't be checked against others' bytes |
| **structs whose members' types carry their ranges, and one decoder and one encoder over them** | chosen. A layout stands once, and a range can't be forgotten |

Since the structs keep every field, the test is that decoding another stack's bytes and encoding them again gives the same bytes. That holds for every plain and random vector of Vanetza, ika and USDOT.

On a machine with more runnable threads than cores, best of 30 passes: a CPM of forty objects and 1,213 B is decoded in 2.9 to 4.4 µs, and an SDSM in 2.1. asn1c was not timed beside it.
Making a report takes 3.4 µs for an SDSM, and 12 for a CPM that describes its sensors, most of it in the search for the sector. Real senders describe them once a second. Nothing was tuned.

## Telling a wrong layout

The two dictionaries differ by a bit here and there, and other stacks accept up to one in eight of the wrong one's messages. So each container must end within its last byte, on zeros.
With that, trying the other dictionary after a refusal is a sound way to name the sender's real one.

The plan was to refuse a message whose list of containers has the extension bit, as both peers do. But that bit is what the standard says, and rasn-based stacks send it. Because of the check above, the usual
layout fails on such a message, so the decoder then tries the other.

## What a message lacks

An earlier trial flagged 4 of 181 honest CPM senders and 11 SDSM senders, when it took their unknown speed and heading for zero and gave them no size. Now both come from the sender's last 0.4 s of places, and are unknown until then.
`scenarios/town.toml`, 40 s, seeds 911 to 913, written as messages, converted back and replayed:

| | liars caught in 3 s, of 10 | honest flagged, of 345 |
| --- | --- | --- |
| native | 9 | 1 |
| CPM | 9 | 1 |
| SDSM | 8 | 1 |

The lists were not thinned. The liar that is late as an SDSM sender was not traced. An SDSM has no detector's score, no size for a person and one heading for both box and motion.

## From shapes to one sector

A sender answers for every miss in its sector. So the longest sensor's range, or the sector round all shapes, would frame a car with a long narrow radar and short side sensors. The sector is the largest inside the shapes,
with range counted up to the 50 m within which misses are judged. Rays are marched, and not intersected with each kind of shape, since one test of a point serves all six kinds, their unions and the regions that are taken away.

**Left.** A sensor that looks only backwards or sideways gives a range of 0. An SDSM can't be empty, so a sender that sees nothing falls silent.
