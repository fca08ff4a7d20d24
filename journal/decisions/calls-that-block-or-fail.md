# Calls that block or fail on a serving thread

**Replication and the request's path:** Keep calls that block or fail off the serving threads.

**Problem.** With standard error on a pipe that nobody read, one log line hung a node for good. A limit on threads ended a primary at its first large allocation, and then its heir.
OpenSSL settings that allow only FIPS aborted a node with "broken invariant". A model tester found those three. A search of the source for the same kinds found more:

| Call | Thread | Now |
| --- | --- | --- |
| Every log line | Data, bus, gateway | A thread of its own, with a backlog of 4 MiB. It counts what it drops |
| `stat` and loading of the TLS files, and the gateway's password file, each second | Data, gateway | An errand |
| The ACL, password and secret files, for `ACL LOAD` and `quorate reload` | Data | An errand, for which only that client waits |
| Looking for `damaged-N` and `overruled-*` in the folder | Data | An errand |
| `fstatvfs` for a metric | Data | The figure that the snapshot's thread already measures |
| The late threads for huge pages, for saving users, and for overruled data | Data | It does without the first, starts the second with the node, and reports and retries the third |

What stays on serving threads reads only `/proc`, `/sys` and tmpfs, or runs before the node serves. A stopping gateway still unlinks its Unix socket itself, since a later unlink could remove its successor's.

**Options.**

- A non-blocking standard error was rejected: the flag is shared with other processes, and does nothing for a file on a disk that hangs.
- spdlog's asynchronous logger bounds lines and not bytes, and its flush cannot be waited for with a limit in Debian's version.
- The first version wrote through stdio. A gateway then hung in `exit()`, which waits for the stream that the log's thread is stuck in. The sink now calls `write`.
- Ignoring the machine's OpenSSL settings would make the node start. It would also silently defeat a policy that someone chose, so the node exits with 1 and names `OPENSSL_CONF`.
- Errands have two threads at a node, so that a secrets volume that hangs does not hide damage in the folder, or the reverse.

**What failed on the way.** Once `ACL LOAD` finished outside its command, it closed its own caller if that user was gone. `test_users.py` caught it.

**Cost.** A node has three more idle threads. `ACL LOAD` cannot be in a transaction. A line that is logged in the last instant before `kill -9` can be missing.

**Test.** All seven cases of `tests/cluster/test_hostile_machine.py` fail on 119f35b. The errands for TLS files and for the folder have no test with a file that hangs.
