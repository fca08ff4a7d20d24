# A restore reached further than it should

A model tester found these after [the fix that withholds slots](restore-serves-half.md), before any release had that.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| restore-in-an-upgrade-serves-half | A primary died in a restore. Its heir ran 0.2.0, served half of the keys and took writes | Earlier nodes do not know the mark on withheld slots, and nothing checked for them | The tool and the node both refuse below protocol level 2 |
| Beside it | Against a cluster of 0.2.0 the tool said that the entries were malformed | That release takes `OPEN` for entries | The tool looks at the level first, and says what to do |
| Beside it | A restore rewrote a cluster that was set to `read-only` | `IMPORT` is not flagged as a write | It checks the setting |
| restore-of-a-slot-fails-its-neighbours | Through a gateway, slots beside one that was being restored got `TRYAGAIN` | The gateway took the refusal for an outage of the shard, and after the hold time refused all requests unsent | A restore's refusals never keep a request from being sent, and do not count towards the wait for other trouble |

**Cost.** Until every node is upgraded or forgotten, a restore needs the earlier release's tool. A gateway sends each request for a withheld slot to the node, which refuses it at once.

**Tests.** `tests/cluster/test_restore_guards.py`. It holds the level down with a spare that was announced at level 1 and never answers.
