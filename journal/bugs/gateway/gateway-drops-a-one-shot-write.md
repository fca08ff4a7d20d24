# A gateway dropped a lone write whose client had closed right behind it

Bug: gateway-busy-shard-drops-a-one-shot-write. A model tester found it.

**How it showed.** While a shard was 2 s behind, none of 20 clients that sent one `SET` and closed had that write run. With two `SET`s each, all ran.

**Cause.** `Turns::note_hang_up` took a lone request at a shard that was far behind for one that its client had given up, without asking how long the client had waited.

**Fix.** `Client::on_end_of_input` decides whether a client has given up, by whether it waited for 100 ms, and `Turns` now goes by that.

**Cost.** The requests of clients whose timeout is under 100 ms are no longer dropped.

**Tests.** `test_a_queue_that_outlasts_every_limit_only_delays_its_requests` demanded the drop, and now demands that such a write runs. `test_a_lone_write_outlasts_an_outage_if_its_client_closed_right_behind_it` shows the same for an outage.
