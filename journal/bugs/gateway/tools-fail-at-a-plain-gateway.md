# Four tools failed at a plain gateway in front of TLS nodes

A model tester found that `backup`, `restore`, `wait` and `recover` said "wrong version number" there, though the manual allows that address.

**Cause.** Only the tools that opened a session looked whether their address was such a gateway.

**Fix.** Every tool that is given one address loads its access in that way, `migrate` and `unfence` too. It costs one more connection on loopback with TLS.

**Test.** `test_a_plain_gateway_on_this_machine_leads_to_nodes_with_tls` in `tests/cluster/test_tool_logins.py` now runs the first two, and failed without the fix. `wait` and `recover` need a node, and now get the gateway's error that says so.
