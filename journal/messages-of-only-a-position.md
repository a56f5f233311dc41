# Messages of only a position

**The problem.** Most connected vehicles send only CAMs or BSMs, and phones VAMs or PSMs. The gateway passed over a production car's CAM, and called real BSMs and PSMs malformed.
No datagram carried a sender's own class either, so a live cluster showed a bus as a truck and a cyclist as unknown.

## The class on the wire

| option | why not, or why |
| --- | --- |
| a new byte, sent once answers say that nodes read it, as for declared ground | not built: the first reports and every resend would lack it, and an old node on the way would refuse it |
| a field of the enrolment | not built: an unbound sender has none, and a phone's owner may get on a bicycle |
| **three spare bits of the report's last byte** | chosen. Nodes of 0.7.0 ignore those bits, but refuse a byte with none that they know. The bit for long sides is harmless when there are none, so it goes with them |

`Report::kind` lies past the end of the struct that programs built for 0.6.0 and 0.7.0 pass, and their padding is not zeroed. So C and C++ take the class as a parameter.

## How much of a message is read

Reading only the first fields would be a tenth of the code. But a VAM's class lies behind its optional fields, a message that is cut short would pass, and nothing could be written back and compared. So the structs keep every field, as for CPMs.
A BSM's parts stay octets, and only the first bits of the supplemental one are read, since editions differ after them.

| bytes from | messages | decoded, and written back alike |
| --- | --- | --- |
| jpo-ode's and asn1_codec's logs and tests: BSMs and PSMs, bare and signed | 1,093 | all |
| a production car's signed CAM, from Vanetza's tests | 1 | yes |
| Erlang's asn1, with random values: CAM v1.4.1 and v2.3.1, VAM v2.2.1 and v2.3.1 | 1,500 each | all |
| USDOT's codec, likewise: BSM and PSM | 500 each | all |

Three things were found so.

- Erlang's compiler overlooks the narrower size of a polygon, which made 5% of its VAMs unreadable. Vanetza agrees with us.
- Vanetza's codec refused every VAM of Erlang's that had a predicted path. asn1c takes `SIZE(1..16,...,17..40)` for `SIZE(1..40,...)`, which is two bits more. A VAM is therefore tried in three layouts. Their first fields are the same, so a wrong one that happens to fit can only misread a class that the station type does not give.
- jpo-ode's sample PSM has 14 bytes after its frame. So a frame may be followed by anything, if it decodes. Otherwise it may be the start of a bare SDSM.

The fuzzer ran 845,000 inputs from these vectors under the sanitizers, and found nothing. With the third layout, Vanetza read 1,500 of Erlang's VAMs and wrote them back alike, as it did 1,500 CAMs of v2.3.1.
But it refused all 300 of Erlang's CAMs with an extension container. That was not traced, since additions are skipped whole here.

## A station that sends lists too

| option | why not, or why |
| --- | --- |
| each CAM is a report | not built: reports with no objects between thinned lists would hide the gaps that excuse an honest sender's misses, and two messages of one date would count as one |
| its CAMs are dropped | not built: a CPM has no class or size, and a vehicle whose sensors fail would vanish |
| its CAMs go as an unbound sender's | not built: a ghost could then enrol with a format for lists, and never be flagged |
| **they only inform its lists, until none has come for 1.1 s** | chosen. The next list then says that it follows a loss |

A merged message's date is not held against its sender. It gives only the last 65 s of the time, so a stack whose CAMs are misdated would otherwise have its sound CPMs refused as those of a fast clock.

**Left.** CAMs of protocol version 1 and VAMs before version 3 are refused by name. The members of a VAM's cluster are not shown. A standing person's VAM may come only every 5 s, and she is then shown for part of the time.
