# Bridges and tunnels on a flat map

A vehicle in a tunnel was accused of hiding the traffic above it. Reports carry no altitude, so the level must come from
the map and from the direction of travel. None of these options was measured against another.

- **A level on each segment** would stop streets being joined across a bridge. Short bridges would become scraps, and every
  imported segment near one would be renamed. A level on each leg of a segment keeps the names, and has no place for a footbridge.
- **A list of ways beside the segments** was chosen. It has what is off the ground, and the ground roads near that, which are
  needed to tell a tunnel under a park from one under a parallel street. A city with no bridge has an empty list and pays one test.

The answer is a set of levels and not a best guess, since a wrong guess accuses an honest vehicle and a doubt only loses a
witness. Doubt has a price too, so subways and railway viaducts are left out (they follow streets for kilometres and carry no
sender), and a short bridge over no road counts as the ground. A tunnel gets side walls, or twin tubes would be expected to see
each other.

Imported files keep barriers and ways outside `features`, because other programs take every line there for a segment.
