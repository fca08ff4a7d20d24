# One user could take all of a node's connections

Bug: the rest of J19. A model tester confirmed it.

**How it showed.** A user who may only read opened connections up to `maxclients`, and every other user got the error for that limit.

**Cause.** Seats went to whoever came first. The first fix made only a user with no rights at all give way.

**Fix.** Each user is sure of a sixteenth of the seats. At the limit, one who has fewer takes the idlest connection of the user who has the most, if that one has over its share. Equal shares were
rejected, because a minor user could then close half of an application's connections. Seats that are held back were rejected too, because they would lower the limit for a cluster with one user.

**Cost.** At the limit, a connection of the largest user can be closed, with any write on it in doubt. A count of the seats visits every connection, and stands for 10 microseconds for each.

**Test.** `test_a_user_who_fills_the_node_gives_way_to_another_up_to_its_share` in `tests/cluster/test_guards.py` failed without the fix.
The test of reserved seats expected a user with no seat at all to be refused, which was this bug. That user now holds its share first, and the assertions are the same.

**What failed on the way.** Another model tester filled the 32 reserved seats with a user who may run one administrator's command, and then no one could log in to claim a share. Eight more seats are now only for connections on trial.
`test_a_user_who_fills_the_reserved_seats_keeps_no_other_out` failed without that.
That model tester also took half of the seats by claiming each as the open `default` user and then logging in as another. A seat now counts for the user who claimed it (`test_a_second_login_takes_no_second_share`).

## At a gateway

A gateway turned a client away before its login, so its `--maxclients` had no shares. A client past the limit is now on trial for a second, in which a node judges its login, and the node's `SeatShares` then decides.
Clients that owe a login count as one user. A gateway knows no rights, so a user who may run nothing gets a share too.

**Cost.** As at a node. A client of a full gateway gets its error one round trip to a node later.

Another model tester found the 32 places on trial too few: a pool that opened 80 connections at once, or another user's retries, pushed logins out before their verdict. There are now enough for a whole share.
A node also ended its oldest trial for a new arrival without letting it claim its share, and now it does.

One full replica also failed a gateway's subscriptions, which took its refusal of their spare link as final. They now go on without that link, and dial again.

A model tester then showed that one user's blocked clients could take every private link, so that another's `WATCH` got `TRYAGAIN`. A user with under a sixteenth of them may now pass their limit, by up to a quarter for all users together.
Taking a link away would have ended a blocked command or a watch. Subscribers' links are not shared out.

**Tests.** `tests/cluster/test_gateway_quota.py`.
