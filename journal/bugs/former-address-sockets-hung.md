# Sockets on a former inner address were never reset

**Found by** an independent model tester, in the fix for [misrouted connections](rule-move-reset-host-connections.md). A backend's agent was killed and started with another credential. The server's old sockets
got no reset when they sent, which they had got before that fix.

**Cause.** The bridge reset a segment without a flow only if it came from a current inner address. A restart leaves the former addresses on the device.

**Fix.** Every address of the device counts, also for the sockets that a start resets. So idle sockets are now reset too.

**Test.** `new_incarnation_resets_the_sockets_on_a_former_inner_address`.
