# A node popped for a consumer whose close had reached its machine

A model tester read this in the code, as a lead.

**How it showed.** While a node was paused, a job was pushed and a blocked consumer closed. The node read the push first, and popped the job for nobody.

**Cause.** A node asked the kernel about a woken client only while it had socket threads, and never when the woken command had waited at a closed gate.

**Fix.** `Dispatcher::run_blocked`, which every woken command passes, always asks. A pop that has waited for its turn is not run either once the node has read the end of its client's input, unless that client is known to read still.

**Cost.** Each wake costs one `poll`.

**Test.** `test_a_node_looks_at_the_socket_although_it_has_read_the_push_first` fails on 0.3.0. The pop that waited for its turn was fixed from reading, and has no test.
