# The console is a client, and browsers poll it

The console could have been served by the nodes. It is a separate process on the operator feed, so that a node has no
page to serve and a crowd of browsers costs the nodes no more than one.

The whole pilot's scenes are about 300,000 objects a second, which no browser can draw. The console holds two links to
each node: one for load and flags everywhere, and one whose subscription follows the regions that browsers have asked
about in the last three seconds. Browsers poll five times a second, and move objects on by their velocity in between, for
at most 0.4 s. A pushed stream was not built: polling already drops old frames for a slow browser, with no queue to bound.

Neighbouring scenes overlap by their margins, so each is cut to what belongs to its segment before it is drawn. Objects
go on one canvas of our own over Leaflet's, which lets them move each frame without redrawing the city.

Measured in headless Chromium with no graphics card, counting animation frames over 3 s, on a shared 32-core AMD EPYC
virtual machine at a load of 25 to 50:

| cluster | view | frames a second |
| --- | --- | --- |
| the pilot's 120 regions on 8 nodes, with 1,200 vehicles | the whole city | 59 |
| the same | a junction, 230 and 500 objects | 54 and 47 |
| the 300-vehicle intersection | 500 to 680 objects | 57 to 61 |

The console's process took under 2 s of CPU in the 50 s of each run, and 30 MB. It was not measured with all 4,000
vehicles, which add to what is in view only away from the hot junction.

The secret travels in the address's fragment and then in a header. A cookie would have needed a defence against other
sites' requests, and cookies are shared by every port of a host.
