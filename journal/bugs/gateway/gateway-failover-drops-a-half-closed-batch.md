# A failover left a hole in the batch of a client that had closed its sending side

Bug: gateway-failover-drops-a-half-closed-batch. A model tester found it.

**How it showed.** Of 400 writes, up to 63 got `INDOUBT` when the primary was killed, and about 285 later ones ran behind that hole.

**Cause.** The gateway took every end of input for a client that had given up, and 250 ms later refused whatever met any trouble. It then went on with the next request.

**Fix.** A client counts as having given up only if it is not known to read still, and it closed 100 ms or more after its input was last read. Any other client keeps the usual patience.
When a request is dropped for a client that has given up, the client is cut there, so nothing behind it starts.

Waiting for a reset before giving up was rejected by reading. No reset comes while no reply is written, so the requests of clients that time out would pile up through an outage and run after their retries.

**Cost.** The batch of a client that has gone may wait for its shard as long as any other request.

**Tests.** `test_a_batch_is_carried_through_an_outage_after_its_client_has_closed_its_end` and `test_nothing_runs_behind_a_request_that_was_dropped_because_its_client_had_given_up`. The first began as a plain failover, which took under 250 ms and so passed on 0.3.0.
