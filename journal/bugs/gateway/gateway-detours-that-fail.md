# A gateway found no way round a blocked path, though nodes offered one

A model tester found these four bugs. Each showed as `INDOUBT` and `TRYAGAIN` beside a healthy primary.

| Bug | Cause | Fix |
| --- | --- | --- |
| gateway-finds-no-detour-after-a-password-rotation | Probes use the login of the map's links, which stay logged in after its password is removed | A probe's denial makes the directory take its next login |
| gateway-detour-stays-with-a-relay-that-is-cut-off-too | Nothing tried the path behind the relay again | The relay in use is probed each second, and replaced once it has failed and another works |
| gateway-detour-fails-blocked-clients-beyond-512 | The same | After a full relay's refusal, only new links go through the next one |
| gateway-takes-no-detour-while-old-links-work | Input on any link took back the failure of a dial | Only input on a new link does. Old links that are bringing replies stay |

The last script's other case, a path that drops only large packets, is open, and no fix was tried.

**Cost.** A detour takes one more connection a second.

**Tests.** Those in `tests/cluster/test_gateway_relays.py` fail on 0.3.0.
