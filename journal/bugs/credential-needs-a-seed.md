# A credential could be obtained only from a configured gateway

**Found by** an independent model tester. After its configured gateways had been replaced, a running endpoint never took a renewed credential, so a leaked cluster secret could not be retired.
A TUN agent with a group credential could not restart, and lost all 20 of its flows.

**Cause.** Enrollment and the check of a renewed credential use a socket of their own, and knew only `gateways` of the configuration.

**Fix.** A renewal also asks the endpoint's current gateways, and a starting agent those of its state file. The agent needs its inner addresses before it locks that file, so it reads the list without the lock.

**Tests.** `endpoints_take_renewed_credentials_after_their_only_seed_has_gone`, for both kinds of credential, and `agent_restarts_after_its_configured_gateways_have_gone`.
