# A sender with a captured segment could give a device its gateway list

**Found by** an independent model tester, in the documented limits. It [remained](forged-gateway-list.md) after the fix of the probe tokens.

**How it showed.** All listed gateways are silent. A sender repeats one captured segment from its own address, and answers the device's probes. The device then sent its data there. Only the simulator has shown it.

**Cause.** A device had no key of its cluster. It asks an unlisted sender as a last resort, because that is how it finds a cluster whose gateways have all been replaced.

| option | result |
|---|---|
| Never ask an unlisted sender | Not built. An idle device then loses its flows when all gateways are replaced, which breaks the first promise without any attacker. |
| The sender proves that it can open the device's backup, by a tag of the nonce | The earlier favourite, and not built. The sender can relay the challenge to a real gateway, so the tag would have to cover the list anyway. It leaves anyone who saw the handshake, costs a decryption for each request, and the device must still remember whether its cluster can answer. |
| A signature of each answer, with its token | Not built. Any sender could make a worker sign. |
| One signature of each list, whose key the device takes from a known gateway (chosen) | A relayed or replayed list names only gateways of the cluster. |

**Fix.** The controller signs the outside list when it changes, with an Ed25519 key that derives from the hash secret and so outlasts rotations. The key and the signature follow the last gateway of the last page, where 0.4.0 stops reading. No frame is new.
A device keeps a hash of the key from each list of a seed or a listed gateway, without verifying anything. It verifies only the list of any other sender. A TUN agent saves the hash with its gateways.

A list of a known gateway without a signature clears the key, so a rollback works. The outside list's version differs from 0.4.0's in its lowest bit, so that a device fetches the list after an upgrade or a rollback in place.

**Cost.** 96 bytes for each fetched list, one signature for each change of the list, and 16 bytes for each emulated device. In a mixed cluster, a refresh that meets the other release fetches the list again.
A rollback to 0.4.0 that also replaces every gateway's address between two refreshes of an idle device loses that device's flows, unless DNS names the new gateways. To the device, that is the attack.

**What remains.** A device whose latest list is from 0.4.0, or that has none yet, has no key. Whoever has the cluster's first secret can sign. A sender on the path to a seed or a listed gateway can [answer for it](forged-gateway-list.md).

A second part of the report: senders in four networks can use up a backend's signature checks. A limit for each device key would not help, since keys are free to make.

**Tests.** `sender_of_a_captured_segment_supplies_no_list_in_an_outage`, `unknown_sender_needs_the_signature_of_the_cluster_over_its_list`, and `new_gateway_is_saved_before_the_flush_that_could_use_it` for the restart.
