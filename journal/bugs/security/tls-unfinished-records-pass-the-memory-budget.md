# Unfinished TLS records passed the memory budget

**Found by** a model tester. 4,500 TLS clients each sent all but the end of a record of 16 KB. A node went to 287 MiB in a container of 256, and refused others' writes from then on.

**Cause.** OpenSSL holds a partial record in a buffer of its own, which no client was charged for. Such input also yields no plain text, so the client was not even counted again.

**Fix.** `TlsSession::buffer_bytes` counts a partial record, an unfinished handshake and unsent output. `Stream` tells its owner of input that yields no text. Nodes and gateways both charge the client, and so close it when memory runs out.

**Test.** `test_unfinished_tls_records_count_for_their_clients`.
