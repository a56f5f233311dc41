# Frame numbers hold no map generation

A segment's numbers must keep rising through a change of map. If a new map could move a segment to a region with a
lower epoch, they would not.

The first design put a 9-bit map generation above the epoch. That limits a cluster to 512 maps, and needs a commit of the
generation before any frame bears it, since a new leader may still have the older cluster file. It was written and then
deleted before it ever ran.

Custody already requires that the number of regions never changes, because homes are a hash over it. So re-mapping
keeps the region of every segment ever named, and retires segments rather than dropping them. With that, the epoch
alone orders a segment's frames. The cost is that a city which grows a great deal gets longer regions, not more of them.
