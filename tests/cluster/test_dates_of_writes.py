"""A primary whose clock is wrong dates its writes by the other hosts' clocks."""

import time

import pytest
from harness import wait_until
from moments import Following, now, restore, shortfall_in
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


@pytest.mark.parametrize("step", [0.009, -0.009])
def test_a_restore_has_no_later_write_and_states_what_it_may_lack(with_clocks, folder, step):  # noqa: F811
    cluster, _ = with_clocks(wrong={"rack-1": step})
    (odd,) = cluster.rack("rack-1")
    lead(cluster, odd)
    writes = []  # When each was sent, and when it was answered.
    with Following(cluster, folder / "backup") as backup, odd.connect() as connection:
        backup.wait_saved()
        for count in range(1, 61):
            sent = now()
            assert connection.call("RPUSH", "list", count) == count
            writes.append((sent, now()))
        backup.wait_saved()
    for moment in (int(sent) for sent, _ in writes[10::10]):
        shortfall = shortfall_in(restore(cluster, backup.folder, moment).stdout)
        least = sum(answered < moment - shortfall for _, answered in writes)
        assert least <= cluster.call("LLEN", "list") <= sum(sent < moment for sent, _ in writes)
        assert shortfall >= 9
