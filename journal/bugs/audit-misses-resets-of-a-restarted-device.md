# The audit misses some resets of a restarted device

This is open, and its cause is not traced.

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

So it is no regression, and no effect of the upgrade. The guarantees state that wait for a device that reboots or uses another path for its state file. Whether this schedule is such a case, or the audit's checker is right, has not been decided.
