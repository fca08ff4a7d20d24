# After a power cut, a lone heir refused keys that it had shown

A model tester found it. The heir's commit mark for what it had inherited was not yet synced, so after the restart those writes looked like lone ones.

The heir's record now names the end of what it inherited, and the restarted node takes that for its mark. `LoneCopy.AnHeirStillShowsWhatItInheritedAfterAPowerCut` shows it. There is no cost.
A node that took over from its disk lists no such place, so it still refuses those keys after a second power cut within 200 ms, until a replica returns.
