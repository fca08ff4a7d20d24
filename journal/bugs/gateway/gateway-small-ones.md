# Small faults of a gateway

Model testers found them.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 12 | A node that restarted forgot a `CONFIG SET`, and its events were missed | It changed only each node's memory | On a gateway's link it is also shared and saved, as by `quorate set` | `test_a_setting_that_came_through_a_gateway_outlasts_a_restart` |
| wait-fails-with-other-shard | `WAIT` failed while any shard that the connection had ever written to was down | Nothing took a shard off the list | A shard is asked again only for new writes, or more replicas | `test_wait_does_not_ask_a_shard_again_about_writes_that_it_has_confirmed` |
| J30 | A login during a restart got `TRYAGAIN` after 10 s, and then `NOAUTH` | It waited only for `--hold-time` | It waits for `--doubt-time`, for which a restart is promised to be carried | `test_a_login_is_carried_through_a_restart_that_outlasts_the_hold_time` |
| 35, in part | RESP3 messages waited behind a blocking command | They queued as replies do | They pass it | `test_resp3_messages_do_not_wait_behind_a_blocking_command` |
| 35, in part | `CLIENT LIST` refused every filter | Only a node could read them | Both use one reader | `test_client_list_takes_a_nodes_filters` |
| 35, in part | A gateway with no clients lost its map when its own password was rotated | It read `--password-file` once | It reads the file every second, and tries a new password when the one in use is refused | `test_a_gateway_reads_its_changed_password_file` |
| Found by reading | Over TLS, a message could tell of a write that had failed, or be refused after its client had seen that error | The place up to which a client cannot know of a failure mixed encrypted and plain bytes, and left out half a record | All places count the socket's bytes, as at a node | `test_a_message_shares_the_fate_of_a_write_whose_error_found_its_tls_record_half_sent` |
| message-follows-oom-at-a-gateway | A `PUBLISH` told of a write that had got `OOM` | That is a final reply, and only a write that the gateway gave up counted as failed | It counts too | `test_a_message_does_not_tell_of_a_write_that_found_no_memory` |
| messages-wait-behind-a-blocked-pop | RESP3 messages still waited for a pop that was pipelined behind a write | One that came before the write's reply was queued behind the pop, and all others behind it | They go just before the pop's reply | `test_resp3_messages_wait_only_for_the_commands_before_a_blocking_one` |
| idle-timeout-undoes-a-rotation | With `idle-timeout`, a rotation's old clients got `WRONGPASS`, and a `WATCH` was lost | Nodes closed a gateway's idle links, which it takes for `CLIENT KILL` | They spare those links | `test_a_node_does_not_close_a_gateways_idle_link` |
| flushed-script-comes-back | A script outlived `SCRIPT FLUSH` in a resharding | The target was flushed, and then got the source's scripts with its slots | A shard that gets slots is flushed again | `test_a_script_flush_holds_while_slots_move`, which failed one run of three without the fix |
| Found by reading | A replica that lost its link to the primary sent `SCRIPT FLUSH` again, or refused it although it had run | It treated the write as a read | It sends a write once, on a link that has answered, and gives `INDOUBT` if that breaks | `test_a_flush_whose_link_to_the_primary_breaks_is_in_doubt` |
| oversize-write-breaks-the-shared-link | A write over `max-request-size` broke the shared link for 30 s, and then got `INDOUBT` | One that was in doubt was sent again after any error | After an error that will not pass it is cancelled, and gets that error or its stored reply | `test_writes_that_are_too_large_for_the_node_all_get_its_error` |
| blocked-client-runs-out-of-patience | Blocked workers got `TRYAGAIN` after 10 s of reshardings | Only 2 s at one node ended their trouble | So does each new owner | `test_a_blocked_client_follows_its_slot_for_longer_than_the_hold_time` |
| refused-config-set-ran | `CONFIG SET` got `TRYAGAIN`, and then took effect | It goes as a read, which a lost link never put in doubt | It gets `INDOUBT`, and is not sent again | `test_a_setting_whose_link_was_given_up_is_in_doubt` |
| transaction-publishes-twice | A transaction that only read and published was heard twice | A shard that refuses writes ran it and stored no reply. A read-only script had no tag that stores one | Both count as writes | `test_a_shard_that_can_store_no_reply_publishes_nothing` |
