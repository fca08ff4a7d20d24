# Tools sent the password in the clear to nodes that want TLS

A model tester gave a plain gateway's address to `set`, `user`, `reload` and `hotkeys`. They sent the password unencrypted to every node, and `hotkeys` exited with 0.
A gateway that lacked `--tls-ca-file` did the same with its clients' passwords.

**Cause.** The login was a connection's first request, and one setting chose TLS for the gateway and the nodes alike.

**Fix.** Without TLS, a tool first sends `HELLO`, on which such a node hangs up. A gateway does so until it has met its cluster. With `--tls-ca-file`, the tools speak plainly to
a first address that is a plain gateway on loopback. `hotkeys` fails if no node answers.

The model tester's script also wants the tools to work with no authority given. They cannot check the nodes' certificates then, so they fail and name the option.

**Cost.** One more round trip for each connection of a tool.

**Tests.** `tests/cluster/test_tool_logins.py`.
