# A name that ends in a dot matched no certificate

**Found by** a model tester.

**How it showed.** Tools and gateways reported "hostname mismatch".

**Cause.** OpenSSL compares the dot too.

**Fix.** `TlsContext::connect` leaves the dot out.

**Test.** `test_an_absolute_name_matches_its_certificate`.
