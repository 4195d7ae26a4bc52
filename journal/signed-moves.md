# Signing a move to another network

## Problem

The key of a device's address proof was the handshake's nonce, which travels in the clear. Whoever had recorded the handshake, say on a public Wi-Fi, could move the flow to any address months later.
A fix must cost a connection and a NAT storm almost nothing, work beside 0.3.1, and leave no downgrade to a sender who omits a field.

## Where the commitment lives

The device has one Ed25519 key. Each SYN carries 16 bytes of a salted hash of the public key, and a proof from another network reveals salt and key and signs the claim.

| option | result |
|---|---|
| In the sealed record | The first plan. A backup with IPv6 inside and outside already has the 159 bytes that 0.3.1 endpoints accept. A 0.3.1 gateway would also drop the field at each reseal, and the XDP program expects fixed lengths. |
| As the nonce | Its low half is the tag with which a restarted device denies its former flows. The other 32 bits resist no search. |
| In the SYN's unused acknowledgment and urgent pointer | They pass old gateways and holders, but 48 bits are hours of a GPU. |
| A ticket from the gateway, which the device keeps | The holder's backup would not say that a ticket is required, so omitting it is a downgrade. |
| A hash chain in place of signatures | A revealed link is not bound to an address, and the chain costs each connection its length. |
| **At the holder** | No stored backup and nothing in XDP changes. The holder's copy decides, so a sender can omit nothing. |

The record had a second flaw. A proof brings the backup of the handshake, so a gateway would compare with the flow's *first* network, and the recorder, who is probably there, could take the flow back from it.
Only the holder knows the current network. It gets the new one with the `Repair`, so a move needs no further round trip, and verification is spread over thousands of backends instead of a few gateways.

Gateways keep no handshake state, so a `Reject` returns the commitment for the next backend. In `Open` and `Reject` it is the SYN's payload, which 0.3.1 gateways ignore.
A 0.3.1 holder would pass such a payload to its TCP, so toward holders it is a frame of its own, which they count as malformed and skip.

A gateway used to log a move when it sent the `Repair`. That would now log moves that the holder refuses, so it logs the holder's answer.

## Cost

Release builds without LTO on a loaded machine, in three alternating runs, each the best of five.

| | before | after |
|---|---|---|
| a simulated handshake: device, gateway, backend and the simulator | 23.2, 26.1, 27.2 µs | 28.6, 29.4, 23.0 µs, which is within the noise |
| of that, the commitment at the device | | 0.38 to 0.43 µs |
| UDP payload of a handshake | 1,298 bytes | 1,335 bytes; the `Open` takes it from its padding |
| memory at a holder | | 32 bytes for each flow index, once it has a device's flow |
| memory at a device | | 256 bytes for the process |
| a change of port | | 8 bytes in the `Repair`, and no signature |
| a change of network | | 19 to 24 µs at the device, 45 to 55 µs at the holder |
| a signature by another key | | 0.28 µs at the holder |

Only a sender with the nonce and the committed key reaches the verification. Anyone has both for flows of their own, so a holder verifies at most 4,000 signatures a second, a fifth of a core, and 1,000 for one network.
A limit on failures alone would not do, since valid moves between two addresses cost as much.

## What remains

- A move within the device's network still needs only the nonce. Signing those too would cost a storm of 300,000 flows behind symmetric NATs 15 s of the backends' CPUs.
- A `Repair` from a 0.3.1 gateway has no evidence, and must be accepted during an upgrade.
- A TUN device that returns to 0.3.1 cannot sign. Accepting its tag is exactly the downgrade.
- Senders in four or more networks can use up a holder's verifications, which delays other devices' moves.
