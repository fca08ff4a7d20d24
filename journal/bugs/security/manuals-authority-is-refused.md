# Strict clients refused the manual's certificate authority

A model tester found it with Python 3.14, whose defaults check certificates strictly.

**Cause.** The manual's recipe gave the authority no `keyUsage`.

**Fix.** The recipe adds it. An authority that was made without it must be replaced for such clients.

**Test.** `test_the_manuals_certificates_pass_a_strict_check` in `tests/cluster/test_certificates.py` runs the manual's block, and failed without the fix.
