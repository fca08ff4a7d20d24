"""A primary whose clock is wrong dates its writes by the other hosts' clocks."""

import time

import pytest
from harness import wait_until
from test_clocks import HOUR, lead, with_clocks  # noqa: F401


@pytest.mark.parametrize("step", [1, -HOUR])
def test_a_wrong_clock_has_no_say(with_clocks, step):  # noqa: F811
    cluster, _ = with_clocks(wrong={"rack-1": step})
    (odd,) = cluster.rack("rack-1")
    lead(cluster, odd)

    def dates_rightly():
        sent = time.time()
        stamp = int(cluster.call("XADD", "log", "*", "a", 1).partition("-")[0]) / 1000
        return time.time() - 0.07 < stamp < sent + 0.07

    # An estimate is only as good as the round trips of its poll, and polls are up to ten seconds apart.
    wait_until(dates_rightly, "a poll with quick answers", 90)
