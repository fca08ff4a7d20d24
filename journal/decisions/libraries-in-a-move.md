# A move adds libraries, and overwrites none

**Keys, memory and commands:** Let a move add libraries and overwrite none.

A move used to replay the source's library slot over the target's, so that `FCALL` would keep working for the keys that arrived. With version 1 of a
library on the source and version 2 on the target, the target went back to version 1, for all of its keys. A `FUNCTION FLUSH` on the source during a
move emptied the target too.

| Option | Verdict |
| --- | --- |
| Carry no libraries | A new shard has no slots until the move ends, so no cluster client could have loaded any there |
| Carry them only to a shard with no slots | A library that was loaded on one primary stops working when its keys move |
| Filter entry by entry | A library is several keys, which arrive in any order. A version that the move itself brought could not be updated |
| **Follow the source's slot in a scratch store, and merge once, with the last frame** | Chosen |

The target takes a library only if its name and all its function names are new there. A deletion is an acknowledged write too, so `FUNCTION DELETE`
leaves an empty key that keeps the name from coming back by a move. Scripts are named by their content, so taking one can change no answer.
