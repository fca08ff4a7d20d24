# Bounding the time of a restore

**Tools and operations:** Store how wrong each date may be, and cut a restore that much earlier.

## The problem

`restore --until` promised every write from before its time and none from after. A primary whose clock was 9 ms off broke one half or the other, as [the entry on wrong clocks](../bugs/clocks/wrong-clock-misdates-writes.md) had left it.
No exchange of messages can tell a wrong clock from a path that is slower one way. Valkey's log has whole seconds.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| Hold each write for the uncertainty, before it is dated and before its reply | It keeps both halves, at about 20 ms a write |
| Cut a fixed 10 ms earlier | It is not true when polls are slow, and it loses more than it must when clocks are good |
| Date each write by the latest time that it may have | Old tools would be safe too. But a restore of the latest state would leave out changes that were saved, and a standby's lag would be wrong |
| Keep the dates, and store their doubt beside them | Chosen. Only `--until` uses it. A time mark grows from 17 to 20 bytes |

The half that stays exact is that no later write is restored, since the named time is usually that of a mistake.

## The bound

A reading of another host's clock lies somewhere in its round trip. With readings of most hosts, the median of all lies between two of those ends, whatever the silent hosts say.
A poll used to ask three hosts, which bounds only the median of the sample. It now asks over half of them, which is 33 questions in 10 s at most, and already asked all once any disagreed.

I did not narrow a bound by earlier polls. That would be tighter on a busy machine, but it would hide a step of the clocks that is smaller than a round trip.
The bound grows by 100 parts in a million between polls. It cannot show that most clocks have stepped since the last poll.

A cursor carries the doubt, and not each run, because a stored run can gain no field. Older backups have no doubt, so they are cut as before, and the tool says so.

## Tests

The tests that restore a moment now allow the printed bound on the early side, and still allow nothing on the late side. Those that expect one exact state wait out the widest bound of a right clock before they take their moment.

The first build refused an earlier release's following backup as cut short. The tool worked out a file's size by encoding its list of tracks again, and that list had gained a field. It now takes the size that it read.
