"""A source that was promoted by force is recovered unseen. The next forced promotion must still raise the epoch.

With --control the source is not recovered.
"""

from kit import CONTROL, Fleet, end, reply, tool, until

with Fleet() as fleet:
    fleet.create([9100], "--replicas", 0)
    fleet.create([9000, 9001, 9002])
    assert tool("standby", "127.0.0.1:9000", "--of", "127.0.0.1:9100")[0] == 0
    fleet.signal([9100], 19)
    assert tool("promote", "127.0.0.1:9000", "--source-gone", "--yes")[0] == 0
    fleet.signal([9100], 18)
    assert tool("standby", "127.0.0.1:9100", "--of", "127.0.0.1:9000", cwd=fleet.root)[0] == 0
    fleet.kill([9100])
    if not CONTROL:
        fleet.kill([9001, 9002])
        recover = ("recover", "127.0.0.1:9000", "--gone", "h9001,h9002", "--yes")
        assert until(lambda: tool(*recover) and isinstance(reply(9000, "FENCE", "a"), list), 60)
    old = reply(9000, "FENCE", "a")[1]
    fleet.kill(list(fleet.procs))
    fleet.start([9100])
    assert until(lambda: tool("promote", "127.0.0.1:9100", "--source-gone", "--yes")[0] == 0, 60)
    new = reply(9100, "FENCE", "a")[1]
    end(new > old, f"FENCE gave {old} at the old source, and gives {new} at the new one")
