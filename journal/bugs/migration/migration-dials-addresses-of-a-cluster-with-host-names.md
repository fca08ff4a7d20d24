# A migration never got ready with a TLS cluster that uses host names

**Found by** a model tester.

**How it showed.** The certificates had only host names, so the check of each server failed.

**Cause.** The tool took the IP address from `CLUSTER NODES`, and dropped the host name.

**Fix.** It takes the host names if the cluster's map sends clients to them.

**Test.** `test_a_cluster_whose_certificates_have_only_host_names`.
