# VA2: `limit_rate` is exceeded on a slow radio

**Found** by a tester of the library. A limit of 2 gave 3.4 scenes a second at 110 ms, and 10 at 160 ms.

**Cause.** Only a fresh answer ended the asking, so each report until then asked too. Any change of the limit began anew.

**Fix.** No report asks while an earlier one's scene may yet come. A late scene counts if the radio is usually that slow. The limit is measured from the last scene, so changing it resets nothing. A scene that a node has marked is still asked for again at once.

**Test.** `FewScenes.TheLimitHoldsOnASlowRadioAndWhileItIsAdjusted`.
