# A sender's own class, and its own sigma

## The problem

The engine took every sender for a motor vehicle with a good fix. One of a person's size was shown as a `motorcycle`, and could not match a pedestrian's track more than 1.1 m off.
A phone that was 3 m out, and said so by its sigma, had a track of its own on empty ground. Three witnesses refuted that, and the phone was flagged for a phantom.

## The class

A report may give its sender's `class`. It is checked against the sender's size: a person or two-wheeler is under 2.7 m long, and anything else is not. So the field gives a liar nothing that its size did not.
With no class, a short sender is `unknown`, since no size tells a bicycle from a motorcycle. A witness's class outvotes the sender's, as before.

Plain `unknown` was not enough. Nobody looks for a small object of no class, so an invented sender could never have been refuted. The track therefore has a presumed class, by which it is tracked and looked for, and which scenes don't show.

No datagram carries the class yet, so a live cluster goes by the size. A node of 0.7.0 refuses a report with a flag that it does not know, so the field needs the client to learn first that its node reads it.

## The sigma

A sender that no other vehicle lists where it says it is may be any like object within three sigmas, clamped to its profile. A witness that lists such an object does not miss the sender, unless that object is another sender.
Its track stays, unverified. Where its body does match the witnesses' track, the judge measures the error by the same sigma, unless the sender's list fits and so shows where it is.

| option | outcome |
| --- | --- |
| Widen the gate, so that the sender joins the witnesses' track | Not built. A track of its own always fits better once it has one, and any new person within the gate would be captured by it |
| Excuse any miss of a sender with a wide sigma | Not built. An invented sender on empty ground would write its own excuse |
| Excuse by the track's covariance | Built. It passed with the default profile, and failed for a sender enrolled with 3 m: a track's variance is capped at 2 m² |
| **Excuse by the variance of the sender's own vote** | chosen. It also costs less, since it goes through the voters and not the tracks |

With the default profile the clamp was 1 m, so this reached about 3.5 m. [A range](#its-place-is-a-range) has since replaced it.

## Numbers

Of 56 staged senders that own to an error of 1.5 to 3 m, 14 were refuted or accused before, and none is now.
Each change was played alone beside its parent, in ten runs of 40 s on new seeds, with 25 liars each. Neither moved any figure, to the digits shown. The simulator has a few motorcycles, and no phone.

| change | traffic | liars in 3 s | accused | covered objects verified | honest entries with null trust |
| --- | --- | --- | --- | --- | --- |
| class | town | 89 of 96 | 0 of 475 | 95.66% | 0.33% |
| | mixed fleet | 69 of 82 | 4 of 560 | 93.00% | 0.82% |
| sigma | town | 101 of 104 | 0 of 475 | 95.77% | 0.32% |
| | mixed fleet | 69 of 87 | 0 of 560 | 93.29% | 0.84% |

## Its place is a range

Phones are 3 to 5 m out, and their owners are often out of sight. Of 97 honest ones in `scenarios/day-one.toml`, 13 were accused in ten minutes. Yet a ghost sender took 9 s, since the judge allowed for every such error by counting its denials slowly.
A ghost car among exact witnesses was never flagged. It lists nobody, so each witness took the two for vehicles with a wall between them.

A witness now misses a sender that nobody lists only if it would have seen it anywhere within three sigmas, and lists nothing like it there. That is tried at 32 places. The stated sigma counts up to 4 m, or to the enrolled bound if that is more.
A sender whose list shows where it is has no such range. A denial that is left needs no allowance, so it counts in full against a sender with no list. Nor is such a sender a witness of any wall. The tracker's list of vague bodies is gone.

| option | outcome |
| --- | --- |
| One screen as wide as the range | Not built. It can't hold a witness that stands inside the range, and its corners reach past it. |
| Find such senders by the spots that they hold | Built. A sender with no weight holds none, and a slow one's lapses between its reports, so each phone at 1 Hz was refuted for a moment. |
| **Find them as the tracks that no detector lists** | chosen |

A roadside sensor may be blind round its foot. A ghost whose range reaches into that circle is not denied by it.
