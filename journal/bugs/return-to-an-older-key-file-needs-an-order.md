# The runbook's return to an older key file left the gateway starting

**Found by** an independent model tester, on real processes. The runbook said to restart the inside endpoints too, but not when. With the gateway started first, it was still `starting` 150 s after the endpoint's restart.

**Cause.** A restarted endpoint remembers no keys and so has no vote, and a conflict outlasts its witnesses. That is deliberate: otherwise a backend's routine restart would let the last gateway seal with a retired key.

**Fix.** The runbook gives the order: stop the gateways, restart the inside endpoints, start the gateways. The reproduction passes in that order.

Test: `cluster_returns_to_an_older_key_file_once_most_endpoints_have_restarted` covers the endpoints' veto and its end. No test reads the runbook.

A second trial followed those steps with a file from before a rotation of the cluster secret. The gateways became ready, but 10 of 10 new flows failed, since the backend's credential was for the lost secret. Step 2 now replaces it. `pumice credential renew` cannot, since it refuses a credential from an unknown secret.
