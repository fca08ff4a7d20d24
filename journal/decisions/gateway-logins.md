# A gateway's own login

**Security:** a node takes a gateway's word for a client only with a login that has the right `gateway|for`, and no credential lets a gateway act as another user.

## The problem

A gateway's links log in as its clients, and a gateway needed no secret of its own. So any user could send `GATEWAY HELLO` and `GATEWAY FOR`, and put another machine's address and name into the history beside a `FLUSHALL`. The manual admitted it. A model tester also read users, client names and addresses from a gateway's `/slow` with no login, and the search for the same leak found users' names in the label of `requests_shed_total` on the two pages of metrics that need none.

## Options

| Option | Verdict |
| --- | --- |
| Gateways prove the cluster secret | That secret lets its holder join as a node and read all data, and it would lie on every application's machine |
| Refuse `GATEWAY HELLO` without a gateway's login | Gateways of 0.3.1 have no way to give one, and must work while nodes are upgraded. An exception for their level would be open to any user too. It would also end gateways that have no secret |
| A right in `@admin` | The manual's sample operator has `@admin`, and would have gained it unnoticed |
| A right that no category grants, checked only where a link speaks of others | Chosen |

The gateway already had an optional login for reading the map, so there is no new option or file. The login travels inside `GATEWAY HELLO`, which a shared link repeats when the level rises, so no link has a further reply to match. A wrong login does not fail the link: a stale password in a gateway's file must not stop the application.

The cost is that a gateway with no login, or of 0.3.1, is recorded by its own address for users who lack the right.

`/slow` asks the nodes about its login as a client's `AUTH` does, so it cannot be read while no node answers. The log still has the slowest request of each second. The open metrics lost the label instead, because a scraper needs them most when the nodes are away.

## The rotation that was not mended

If a password is removed while a gateway knows no other one of that user, the gateway's clients get `WRONGPASS` once it must dial a node again. A study proposed to mend that with the same credential. The gateway would have to open links as any user without that user's password, so the file on each application's machine would be worth as much as the administrator's password. A ticket from the node for each login would be a password that no rotation can revoke. A direct client with only the old password fails at the same moment, so the row stays.
