# The console is a client, and browsers poll it

The console could have been served by the nodes. It is a separate process on the operator feed, so that a node has no
page to serve and a crowd of browsers costs the nodes no more than one.

The whole pilot's scenes are about 300,000 objects a second, which no browser can draw. The console holds two links to
each node: one for load and flags everywhere, and one whose subscription follows the regions that browsers have asked
about in the last three seconds. Browsers poll five times a second, and move objects on by their velocity in between, for
at most 0.4 s. A pushed stream was not built: polling already drops old frames for a slow browser, with no queue to bound.

Neighbouring scenes overlap by their margins, so each is cut to what belongs to its segment before it is drawn. Objects
go on one canvas of our own over Leaflet's, which lets them move each frame without redrawing the city.

Measured with the whole pilot on 8 nodes, in headless Chromium with no graphics card, counting animation frames over 5 s.
The machine is a shared 32-core AMD EPYC virtual machine, then at a load of 6.

| view | objects | frames a second | all nodes' cores | the console's |
| --- | --- | --- | --- | --- |
| no console, before and after | | | 4.94, 4.94, 4.40 | |
| the whole city | | 60 | 4.82, 4.62 | 0.02 |
| the hot junction | 805 | 60 | 5.07 | 0.03 |
| the same, farther out | 1,235 | 52 | 4.84 | 0.03 |

A second run, at a load of 38, gave 53 to 60 frames. A real map of 2,092 regions and 15,660 buildings drew 60 a second, and
its longest frame in a drag took 104 ms.

Speed was not what was weak at full size. With a node paused, healthy roads were as loud as troubled ones, and nothing said
in words what had happened. A node with a failed disk showed as up. From afar, fixed-size crosses and dots blotted out the
junction. So what is well is now drawn thin, troubles get a card, and symbols shrink with the map.

The secret travels in the address's fragment and then in a header. A cookie would have needed a defence against other
sites' requests, and cookies are shared by every port of a host.
