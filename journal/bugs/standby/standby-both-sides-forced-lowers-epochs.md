# The side that was forced last could have the lower epochs

A model found it. This was found by reading. If an earlier forced generation was ahead of the clock, two sides that were each forced got the same generation but for its parity.

## Cause

A forced generation was the higher of the known tokens and the clock, plus a margin, so the clock then played no part.

## Fix

The known tokens are rounded up to a whole margin, and the clock is added in hundredths of a second. Sides that are out of touch share nothing but the clock. So the order still fails if the first side has since been forced again or has recovered its voters, or if the tools' clocks differ by more than the time between the two promotions. About 3,600 forced promotions now fit below 2⁵³, and not 7,200.

## Tests

See `ForcedGeneration.IsHigherAtTheSideThatIsForcedLast`.
