# Four small faults of a gateway

Model testers found them.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 12 | A node that restarted forgot a `CONFIG SET`, and its events were missed | It changed only each node's memory | On a gateway's link it is also shared and saved, as by `quorate set` | `test_a_setting_that_came_through_a_gateway_outlasts_a_restart` |
| gate1-wait-fails-with-other-shard | `WAIT` failed while any shard that the connection had ever written to was down | Nothing took a shard off the list | A shard is asked again only for new writes, or more replicas | `test_wait_does_not_ask_a_shard_again_about_writes_that_it_has_confirmed` |
| J30 | A login during a restart got `TRYAGAIN` after 10 s, and then `NOAUTH` | It waited only for `--hold-time` | It waits for `--doubt-time`, for which a restart is promised to be carried | `test_a_login_is_carried_through_a_restart_that_outlasts_the_hold_time` |
| 35, in part | RESP3 messages waited behind a blocking command | They queued as replies do | They pass it | `test_resp3_messages_do_not_wait_behind_a_blocking_command` |
