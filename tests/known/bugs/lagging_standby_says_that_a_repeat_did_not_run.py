"""A charge under ONCE is acknowledged at the source, and repeated at the standby before that has heard of it, as by a client that tries both
addresses. Right: INDOUBT, since STANDBY says that the charge did not happen. With --control the client waits for the standby first."""

import collections

from kit import CONTROL, end
from regions_kit import pair, primary

with pair() as (east, west):
    source, standby, said = primary(east, "{r}"), primary(west, "{r}"), collections.Counter()
    for i in range(200):
        charge = "ONCE", f"{{r}}token{i}", 600000, "INCR", "{r}paid"
        assert source(*charge) == i + 1
        assert not CONTROL or source("WAITSTANDBY", 10000) == 1
        said[standby(*charge).split()[0]] += 1
end("STANDBY" not in said, f"200 repeats of acknowledged charges got {dict(said)}")
