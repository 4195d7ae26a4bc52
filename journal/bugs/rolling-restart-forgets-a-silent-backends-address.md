# A rolling restart forgot the address of a silent backend

**Found by** an independent model tester, on real processes. A backend was unreachable during a rolling restart that removed an address with its plain flows. They stalled after its return.

**Cause.** The first restarted gateway kept the address. It had never heard the backend, so it told the next one that the address had no flows.

**Fix.** For `holder_timeout` after its start, a gateway that keeps a value reports all of its addresses as used. A starting gateway also remembers the unused addresses that it drops, and [restores one](removed-service-stalls-plain-flows.md) that an endpoint then reports.

**Cost.** A second restart in that time cannot remove another address; a reload can.

**Test.** `rolling_restart_keeps_the_address_of_a_silent_backend`.
