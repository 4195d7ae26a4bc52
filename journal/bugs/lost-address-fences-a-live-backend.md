# A backend that lost its address was fenced for good

**Found by** three independent model testers, on real processes. Two backends behind one NAT exchanged their public ports when the NAT lost its table. In another case, an endpoint bound the port of a restarting TUN agent.
The backend exited with 3, and all its flows were reset.

**Root cause.** `claim_address` marked an address's previous holder as departed. Losing an address proves only that the endpoint is elsewhere, and endpoints can move.

**Fix.** Heartbeats carry a `socket_identity`, a hash of the boot, the network namespace, the bound address and a TUN agent's state file. Only a claimant with the same value has bound the same socket address, which proves that the holder has ended.
Any other claimant gets the address and ends the holder's lease, and the holder registers its new address as after any move. Never marking a departure would delay the resets after a real replacement by `user_timeout`.

Two further changes were needed. The lease ends at the present time and not at 0, or the backend would at once stop being a possible holder of plain flows. And only an accepted heartbeat assigns an address:
before, every rewrite of an entry did, so a later change to the displaced entry would have taken the address back.

**Cost.** If another identity takes a dead backend's address after a reboot or in a new network namespace, that backend's peers wait for `user_timeout`, as after any silent crash. Two endpoints of earlier releases report no `socket_identity`, and keep the old behaviour.

Tests: the module `failure_cases::address_reuse`.
