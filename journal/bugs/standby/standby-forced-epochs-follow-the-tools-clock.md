# A forced generation followed the tool's clock

**Found by** a model, by reading.

**How it showed.** Both sides were forced, the second from a machine whose clock was slow. `FENCE` gave lower epochs there.

**Cause.** The generation came from the tool's clock, which nothing checks.

**Fix.** It comes from the cluster's time. Two sides that exchange no message have nothing else to go by. A side's second force must also pass whatever the other side could have made of its first, without trusting a clock, so it outranks a single later force. The manual says so.

**Test.** `test_the_side_forced_last_has_the_higher_epochs_though_its_tools_clock_is_slow`.
