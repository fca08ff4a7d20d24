# A large message to many subscribers took a gateway past its memory

**Found by** a model tester. One message of 4 MB to 250 subscribers took a gateway with `--memory 256` to between 540 and 954 MiB. Blocked `XREAD`s did the same.

**Cause.** Each client has a link of its own, which buffers the whole message, and nothing counted links' input.

**Fix.** `Link::on_input`, which every kind of link goes through, counts its unfinished reply in the `ReplyRoom`. When that is overdrawn, the link is closed together with the reply's client, so no client stays open and misses a message.
Other clients' requests on a shared link are sent again, as after any break.

**Test.** `test_a_large_message_to_many_comes_whole_or_closes_them`.

**Cost.** In the tester's case, 245 of the 250 subscribers are now closed. Pausing their links instead was not tried, since a silent link counts as a failed one.
