# The audit misses some resets of a restarted device

The audit tested a case that the guarantees exclude. That case is now a known issue.

```sh
PUMICE_AUDIT_SEEDS=31..32 cargo test -p pumice-cli --features xdp --test audit -- --ignored routed
```

A TUN device with a fixed address restarts without its state at 10.6 s, and again at 15.1 s. Gateways 4 to 6 join at 23 s, and the first three are killed at 27 s.
The backends of 8 to 11 of the first process's flows then wait for `user_timeout` instead of a reset. In the run that was read, they first wrote between 21 and 31 s. No live flow broke.

| programs | flows without a reset, one run each |
|---|---|
| 0.3.1 alone | 8 |
| 0.3.1, upgraded to `c2adf38c` | 11 |
| 0.3.1, upgraded to `fee80352` | 9 |
| `fee80352` alone | 10 |

So it is no regression, and no effect of the upgrade.

**Cause.** The audit lost a device's state by giving each process another `--state-file`. That path is part of the socket's identity, which is the key of the device's nonce tags. So gateways took the successor for [another device](rebooted-device-resets-late.md) and ignored its denials.
In a further run, all 12 flows ended exactly 45 s, the `user_timeout`, after their backend's write. Two had written before any gateway joined, so the gateways' replacement is no part of it.

**The audit** now keeps one path for each host and deletes the file, for which the guarantees do promise a reset. Its checker, limits and schedule are unchanged. Seeds 31 and 38 then passed, in one run each.

**The product could do better,** unlike after a reboot: the successor has the same TUN device and resets its predecessor's sockets, so the device's name could replace the path.
That would change the key once, at the upgrade, for every device with a `--state-file` of its own. The denials for its earlier flows would then be ignored, which is this bug for more users than change a path. It needs two keys for the life of those flows, and was not built.

**Tests.** `device_that_has_lost_its_state_file_resets_its_former_flows`, and `known_issue_device_with_another_state_file_resets_its_former_flows`, which differs only in the path.
