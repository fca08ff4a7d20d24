# A gateway found no way round a blocked path, though nodes offered one

A model tester found these three bugs. Each showed as `INDOUBT` and `TRYAGAIN` beside a healthy primary.

| Bug | Cause | Fix |
| --- | --- | --- |
| gateway-finds-no-detour-after-a-password-rotation | Probes use the login of the map's links, which stay logged in after its password is removed | A probe's denial makes the directory take its next login |
| gateway-detour-stays-with-a-relay-that-is-cut-off-too | Nothing tried the path behind the relay again | The relay in use is probed each second, and replaced once it has failed and another works |
| gateway-detour-fails-blocked-clients-beyond-512 | The same | After a full relay's refusal, only new links go through the next one |

**Cost.** A detour takes one more connection a second.

**Tests.** The three in `tests/cluster/test_gateway_relays.py` that bear these cases' names fail on 0.3.0.
