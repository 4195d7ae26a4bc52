# A dead gateway delays idle devices

**Found by** independent model testers.

## A move took 6 s

**Cause.** After a move, flows wait for the reply to a keepalive. That went to the device's last gateway, which may have died hours before, and tried another only after 2 + 4 s.

**Fix.** A move starts a search at once, and the second keepalive goes to a gateway that has answered, after 500 ms. It costs a few probes for each move.

**Test.** `device_that_moves_does_not_wait_for_its_dead_gateway`: 6.08 s before the fix.

## Open: a push waits for up to 36 s

The NAT admits only the dead gateway's address, and only the silent device can open another mapping. It learns of the death from its next keepalive.
No fix was tried, since each of these fails by its arithmetic or needs ECMP:

| option | why not |
|---|---|
| a keepalive each second | 250 MB a month, against a budget of 10 |
| a second mapping, to another gateway | 18 MB a month, and a symmetric NAT gives it an address for which the record has no room |
| a survivor sends from the dead gateway's address | This is `anycast`, which avoids the delay. |

**Test.** `known_issue_push_to_an_idle_nat_device_is_late_after_its_gateway_dies`.
