# Guards that tested something else

A model tester found these by trying each guard of the manual. The tests are in `tests/cluster/test_guards.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A user with `+@read +@transaction` stored keys with `ONCE` | The manual's group for the command was also its category | `@transaction` holds no command that writes |
| By reading: `ONCE ... SPUBLISH` checked its channel as a key, and `ONCE ... READONLY` marked a link that clients share | The check took all of the inner "keys" for keys; `READONLY` was allowed inside others | A channel is checked as one; `READONLY` and `READWRITE` are refused in `ONCE` and scripts |
| Clients that had not logged in filled `client-memory`, and others were closed for it | A congested client was still read, and the largest client was closed | A stranger is not read once 4 KiB of replies wait. When memory is full, strangers keep a twentieth of it |
| `HELLO ... SETNAME` kept a name of any size | Only `CLIENT SETNAME` had the bound | One check serves both |
| Applications took the connections that are kept for operators | The seat was given before the rights were checked, and then served anything | It needs the right to the command, and serves no key |
| A file's `password-file` outranked `QUORATE_PASSWORD`; an empty `QUORATE_EVICTABLE_KEYS` and `tls-auth-clients` without TLS were ignored; `maxmemory 0.5` meant no limit | Secrets and empty variables lay outside the ranking; two checks were missing | The first two take effect, and the others stop the node |
| Nodes gave up a working certificate for an expired or foreign one (the test is in `test_certificates.py`) | The checks ran after the swap | They run before it, unless the old one is flawed too. A gateway checks the dates |
| By reading: an ACL file from Redis with `user default on nopass` opened a node that listens beyond loopback | The guard asked whether a password was given, and not whether one is demanded | The file is refused, and so is that change by `quorate user` |
| `evictable-keys a:*, b:*` kept the comma in the pattern | Only spaces separated | A comma before a space is dropped |

Other empty variables are still ignored, since a template's blank must not take away `acl-file` or `password-file`.

**Cost.** A user who had `ONCE` only through `@transaction` needs `+once`. A node with `tls-auth-clients` and no TLS for clients no longer starts, nor does one beyond loopback whose `default` is `nopass`.
