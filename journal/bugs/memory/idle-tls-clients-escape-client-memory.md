# Idle TLS clients escaped `client-memory`

**Found by** a model tester.

**How it showed.** With `client-memory` at 77 MB, 16,000 idle TLS clients took 296 MB of a node.

**Cause.** The setting counted only buffers, and an idle client has none. Its session took 20,200 bytes, which only the node's whole budget counted. So idle clients could take the room that data would need later.

**Fix.** Sessions count towards `client-memory`, and may take half of it. That bound is part of the node's limit of clients, so users' shares, the places for operators and the alert on connections all follow it.
Closing the largest clients would not do here: all idle ones are the same size, and each would connect again. Half leaves room for buffers, since a request may have half of the setting.

**At a gateway,** `--memory` is the whole budget, and it already bounded sessions: with 128 MiB, 0.3.1 admitted 4,582 and peaked at 100 MiB. But up to 4,096 clients on trial were outside that count, which is 164 MiB with TLS. They now fit half of the budget's reserve.

**Cost.** By default, a node with a share of 512 MiB admits 1,900 TLS clients, one with 4 GiB admits 15,000, and one with 24 GiB admits 94,000.

**Tests.** `test_idle_tls_clients_count_towards_client_memory` and `test_a_gateway_tries_no_more_clients_than_its_memory_holds` fail on 0.3.1.
