# A delayed request could lift a fence if the user lacked `CLIENT`

**Found by** a model, by reading.

**How it showed.** A cut-over went ahead with a warning, though an earlier run's request to lift the fence might still arrive.

**Cause.** Only `CLIENT KILL` can stop such a request, and the rights that 0.3.0 named lack it. The earlier run could not name its connection either.

**Fix.** A mark stays in the server's title for as long as such a request may exist. A run that finds a mark or a fence does not cut over without those rights. Connections take their name with `HELLO`, which needs no right. At first the tool said `Ready` with `CLIENT LIST` alone, as a model tester found, and it now tries both rights.

**Test.** `test_a_source_that_was_fenced_before_needs_the_right_to_cut_that_run_off`.

**Cost.** A second cut-over from one source needs `CLIENT LIST` and `CLIENT KILL`. A fence that the tools of 0.3.0 raised and lifted leaves no mark.
