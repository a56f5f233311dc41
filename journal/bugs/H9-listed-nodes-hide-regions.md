# H9: nodes that were listed and not deployed hid running regions

Found by a tester of 0.4.0. With 100 such nodes added to 20, five of 60 vehicles never had a trust.

**Cause.** The cluster file prefers new nodes at once, and a region stays where it is until they run. A router asked only the six preferred nodes, so a home on none of them was never found.

**Fix.** When no replica has answered five probes, a router asks the other nodes in turn, the longest listed first, within the window on dials. A seed does the same for a vehicle that it
has steered and that comes back, and then steers it to where the region is.

Keeping one former member among the preferred nodes was not built. After many changes, the file doesn't know which of them ever ran.

**Test.** `LargeCity.NodesThatAreListedAndNotRunningHideNoRegion`.
