# An outside endpoint lost a cluster whose addresses had all changed

**Found by** the first run of the real-process tests that kill each gateway and start another at a new
address. Three of them stalled until their timeout: the download, the concurrent streams and the outbound flow.

**Root cause.** An outside endpoint fetched the gateway list only when a probe was answered, and with
a healthy flow it probed every 600 s. While its own gateway lived, it learned nothing of the others'
replacements. When that one died too, every address that it knew was dead. The backend, which learns from
heartbeats, kept retransmitting through a new gateway, and the outside endpoint ignored that address as unlisted.
A rolling replacement that takes under ten minutes was enough.

**Fix**, in two parts, because each covers a case that the other cannot:

| case | fix | cost |
|---|---|---|
| the inside end sends first | when every listed gateway is suspected, probe the sender of a valid segment, and take its list | none until then |
| the outside end sends first | `list_refresh_interval`: one probe to one gateway, 5 s in the library and the proxies | 0.2 small datagrams/s a host |

The first lets a party that knows a session id (in practice the flow's inside peer) pose as a gateway, but only to an
endpoint that no real gateway answers.

**Rejected:** a "list has changed" flag in the datagram header. It is free while nothing changes, but it makes every
device fetch the list at the moment a gateway dies, on top of the storm.

**What remains.** If every address changes within one refresh interval, the flow is idle and the outside end sends
first, only DNS can find the cluster. The outbound test first did exactly that, within 100 ms and without DNS, and
still failed after the fix. It now lets the inside end send first after the addresses change, and the outside
end after all gateways restart in place. An inside agent could close the gap by probing its idle flows when the last gateway
of an earlier list is gone, at the price of a recovery for every idle flow.
