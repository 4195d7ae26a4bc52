# A sender with a captured segment can give a device its gateway list (open)

**Found by** an independent model tester, in the documented limits. It [remained](forged-gateway-list.md) after the fix of the probe tokens.

**How it shows.** All listed gateways are silent. A sender repeats one captured segment from its own address, and answers the device's probes. The device then sends its data there. Only the simulator has shown it.

**Cause.** A device has no key of its cluster. It asks an unlisted sender as a last resort, because that is how it finds a cluster whose gateways have all been replaced.

| option | why it is not built |
|---|---|
| Never ask an unlisted sender | An idle device then loses its flows when all gateways are replaced, which breaks the first promise without any attacker. |
| The sender proves that it can open the device's backup, by a tag of the nonce | It needs no trust anchor, and leaves only senders who saw the handshake. But a gateway of 0.4.0 cannot answer, so the proof can be required only of clusters that are known to have it. This is the next thing to try. |
| Lists signed with a key that the device pins at its first contact | It closes the case, but needs a key that survives rotations, and state on the device. |

No option was coded. The same sender can already read, inject into and reset the flow of that segment; the list adds the device's other flows.

A second part of the report: senders in four networks can use up a backend's signature checks. A limit for each device key would not help, since keys are free to make.

**Test.** `known_issue_sender_of_a_captured_segment_supplies_no_list_in_an_outage`.
