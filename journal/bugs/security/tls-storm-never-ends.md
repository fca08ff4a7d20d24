# A storm of TLS clients that never ended was the script's fault

**Found by** a model tester. Of 6,000 clients that each gave up after 2 s, 28 had connected after 40 s.

**Cause.** Two Python processes played all the clients. Each took 4.3 s of its own processor time to make its 3,000 hellos on P-384, and read no answer meanwhile. By then every client had given up.
The node had spent 78 s on their handshakes. Valkey let in 716 in 12 s.

With the cost moved to the server, by P-256 and a certificate of RSA-4096, the same 6,000 clients with the same patience were all in after 20 s, in one run.

**Fix.** The product is unchanged, and the script is deleted. [Such a storm ends](../../decisions/connection-storms.md) because the latest hellos go first, which no test showed.

**Test.** `test_the_latest_hellos_are_answered_first` fails when the listener takes clients in order. A whole storm of `asyncio` clients was tried as a test, and passed in either order.

**A second try at the whole storm.** [That test](../../prototypes/impatient-storm.patch) has the script's clients, patience and keys, and makes each hello beforehand. It gives the node one core, and 40 s of processor time.
All 6,000 clients got in after 28 s and 29 s of that time. Beside other tests, only 5,899 and 5,395 had got in at the limit, so the test is too unsteady for CI. That form is now `tests/known/bugs/tls_storm_ends_late.py`, which may end either way. On four cores of its own it passed twice, in 18 and 22 s.
