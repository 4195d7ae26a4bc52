# An upgrade kept the former name of an address without flows

**Found by** an independent model tester, on real processes. A rolling upgrade from 0.3.0 also renamed a service address that never had a flow. Every gateway kept the former name, and refused 20 of 20 connections until a reload.

**Cause.** A 0.3.0 peer does not say which addresses have flows. The starting gateway asked its own directory, which counts every address as used until it is complete, and took that result for final.

**Fix.** Such a result is provisional, and the comparison is repeated until the directory is complete.

**Cost.** A backend that is silent throughout the upgrade no longer prevents the change. The gateway restores the address when that backend reports its flows, which a 0.3.0 backend does not.

**Test.** `upgrade_renames_a_service_address_unless_it_has_plain_flows`.
