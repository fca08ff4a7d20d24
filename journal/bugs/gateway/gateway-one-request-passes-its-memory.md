# One request took a gateway past its memory

**Found by** a model tester. With `--memory 256`, an `MGET`, `LRANGE` or `SET` of 200 MB took a gateway to between 390 and 450 MiB.

**Cause.** A client was judged by what it held. But a request or a gathered reply is copied twice more within one turn, and a reply lay uncounted in its link until it was whole.

**Fix.** `Clients::count` includes the copies that are to come. A reply whose size the node has announced is fetched only if it could fit, so a pop that is too large takes nothing. Other replies fall under [the bound on links](../messages/gateway-large-message-to-many-passes-its-memory.md).

**Test.** `test_a_request_is_served_if_it_fits_and_else_closes_its_client`.

**Cost.** A request or reply of over about a third of `--memory` closes its client.
