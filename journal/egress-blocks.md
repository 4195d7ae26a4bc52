# Recorded blocks for egress rules

## Problem

A rule was one inner prefix on one public prefix, and a host's block followed from arithmetic on the two. In an operator's trial two subnets could not share the address in a partner's allow-list, a rule could not name a port, and any change of `inner` moved every block. A moved block can give a live flow's tuple to another host, so such a change was refused until the rule had been removed, and the hosts meanwhile fell through to the next rule, with an address that the partner did not allow.

## Options

| option | for | against |
|---|---|---|
| Number the hosts in the order of the list | No state | Removing or sorting an entry moves every later block. |
| Hash each host to a block | No state | Collisions at a few percent of capacity, and a probe sequence depends on the other hosts. |
| Lease blocks to live hosts on demand | A /16 of pods fits two addresses | A lease needs an arbiter among the gateways, which have no quorum, and the configuration would no longer say who owns a port. |
| One record for each host | Simple | 65,536 records for a /16, in every copy that every endpoint holds. |
| **Record ranges of blocks** | A range has the old rule's arithmetic, so a rule of one prefix each is one range, and stored retired entries open unchanged | Comparing two ranges needs splitting, and a change compares each pair, so there are at most 4,096. |

## Decisions

- The allocation is an entry of the generation that no file has. It is omitted while it equals a first allocation, so existing configurations keep their digests. A test pins the first allocation for that reason.
- The first design gave new hosts the ports that no retired entry uses. Each gateway releases entries at its own time, so 40 reloads of one file would have made different allocations, and a conflict. The allocation instead remembers vacated blocks itself, uses them last, and returns them to a host that comes back, which also makes a rollback free of refusals.
- An equal division leaves no room for another host. So only a rule without brackets divides equally, as 0.3.1 does, and a list gives new hosts at most half of the free ports. A fixed default would have refused two /24s on one address at 256 ports, or starved a short list at 16.
- Destination ports could have been checked only when a flow opens. Then a host could still send to other ports, and `release --reset-flows` could not end the flows that a narrowed rule no longer allows. They are part of the retired entry instead.
- A retired entry used to be a whole rule toward some destinations. It is now what remains after subtracting the current rules by host, port, destination and destination port, so flows of the hosts that stay do not delay its release.
- A draining `exclusive` rule refuses with the reason `no_route`, since an agent of 0.3.1 would drop a frame with a new reason, and its client would wait for a timeout.
