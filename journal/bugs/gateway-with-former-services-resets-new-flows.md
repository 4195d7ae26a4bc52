# A gateway with the former services reset the flows of the new ones

**Found by** an independent model tester, on real processes. An address got another name at one gateway, flows opened there, and that gateway died before the other was reloaded. A service that was added on a free port of an egress address did the same.

**Cause.** A gateway takes the candidates from its own settings. It asked the former name's backends, or nobody, and took that for a denial.

**Fix.** A port that no host's block has draws no RST. Within `holder_timeout` of a peer's differing plan, neither does an address that a backend of only other services reports.
That first version still reset all 20 flows of the failing case, whose gateway had been dead for longer. So a peer whose last plan this gateway has not applied counts until this one's next reload.
A false positive of the address filter only withholds an RST in that time.

**Not taken.** No RST at all while plans differ would delay every lost flow's reset after each rolling reload.

**Cost.** A list of the backends in each pass over the directory during that time. The flows wait at such a gateway until it is reloaded.

**Tests.** `gateway_with_the_former_name_of_an_address_resets_no_flow_of_the_new_one` and `gateway_without_a_new_service_on_an_egress_address_resets_none_of_its_flows`.
