# GEOSEARCH with COUNT works outward from the centre

**Keys, memory and commands:** Search outward from the centre.

## The problem

Redis measures every member in up to nine cells around the circle, with several trigonometric calls each, and then
keeps the nearest ten. In a map cell of 5,000 drivers and a radius of 1 km, that is hundreds of distances for ten
answers. Built that way, a search took 98 µs, and at 5% of Tollgate's commands it would outweigh the other 95%.

## Options

1. **Redis's way.** Still there as `search_cover`, since unsorted and `ANY` answers expose its order.
2. **Best-first descent of the geohash quadtree.** Not built: each cell costs a descent of the B+tree, and a search
   would open a dozen or more.
3. **A second, spatial index.** Not built: it taxes every move, and there are three moves to a search.
4. **A bound from the neighbours in score order.** The ten members on each side of the centre's score are mostly
   near it on the map. The tenth nearest of them bounds the answer, and a few cells of that size cover the rest.

## Measured

By `collection_speed sorted N`, as in [the sorted set's entry](sorted-set-order.md). Nanoseconds a search:

| Members in the key | Redis's way | Outward | Members looked at | Descents, after the first |
| --- | --- | --- | --- | --- |
| 500 | 11,344 | 2,970 | 33 | 2.9 |
| 5,000 | 97,838 | 3,474 | 37 | 3.1 |

The cost hardly depends on the key's size. What remains is cache misses and mispredicted branches.

## Staying exact

Candidates are ranked by a polynomial for the squared chord, with no trigonometry. Within 32 km and below 75° its
relative error is under 1e-8. Two gaps that are closer than twenty times that, or a gap near the shape's edge, are settled
by Redis's own formula. Any query outside those limits takes the first way.

Shapes over 1,000 km take the first way too, though they need not. When a shape reaches over a pole, Redis's cover
leaves out members that are inside it, and one query should not have two answers depending on `COUNT`.

A test compares the result with measuring every member, on lattices that force ties and across five orders of
magnitude. Members at equal distances are ordered by score and name; Redis leaves them as its sort happens to.
