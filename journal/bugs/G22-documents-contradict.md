# G22: the documents contradict each other

Found by a review of 0.4.0's documents, which listed 18 places, N1 to N18.

**Cause.** A fact stood on several pages, and a change rewrote only one.

**Fix.** Each was checked against the code.

| place | what is true |
| --- | --- |
| N1, clocks | The code was mended: see [G1](G1-a-slow-clock-behind-a-slow-uplink.md) |
| N2, N3, time to catch | The promises name the lies that 3 s holds for. The fault simulator's page gives its own rule |
| N4, driving on | A flag for a brief lie is worked off, and the README now says so |
| N5, overload | Reports are first left unjudged, and dropped if that is not enough |
| N6, N7, `check` | See [G16](G16-what-the-simulator-skips.md) |
| N8, witnesses | Two besides one that reports the object, so three in all |
| N9, one vehicle's pull | Up to 0.4 m. The adversary's 0.7 m is the bar for a harm, with noise |
| N10, the audit | It has the flags that regions keep |
| N11, restarts | There is no break only with three nodes or more |
| N12, repeats | An operator's own repeat is recorded once. A clear that another's decision overtook is refused |
| N13, limits | They hold for each axis |
| N14, the sample model | It had a limit that `calibrate` could not give |
| N15, power cuts | Every round is now synced |
| N16, figures | Each stands once |
| N17, the package's comment | The operator chooses the order of restarts |
| N18, a link | Mended |

**Test.** None. These are sentences.
