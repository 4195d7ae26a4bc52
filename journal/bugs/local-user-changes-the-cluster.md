# Any local user could change the cluster

**Found by** an independent model tester. With the unchanged file of `pumice init`, the user `nobody`, who cannot read the key file, revoked the only backend with `pumice config apply` (3 of 3 runs).

**Cause.** Without `admin_token_file`, `check_access` admitted every request that was not a browser's.

| option | result |
|---|---|
| `init` writes a token or a Unix socket | Not built. Every file of 0.4.0 stays open, and each command needs `--config`. |
| A token derived from the key file | Not built. `pumice config apply` without `--config`, `curl` and the 0.4.0 client stop working for root. |
| Ask `sock_diag` for the client's user | Not built. The unit's `RestrictAddressFamilies` allows no netlink socket. |
| Read the client's user from `/proc/net/tcp` (chosen) | No file, client or unit changes. |

**Fix.** On a TCP address without a token, a request other than `GET` must come from root, the gateway's user or the key file's owner. Reading stays open, since Prometheus and probes use it.
The table has four traps:

- Linux lists a closed socket as root's, so a client could send its request and close. Only an established row with an inode counts.
- After a reset, another user's connection could have the same port. The accepted socket must still be connected after the scan.
- A dual-stack client of `127.0.0.1` is in `tcp6`.
- In a user namespace, all unmapped users have the overflow identifier, which therefore admits nobody there.

The first version scanned once for each request. A scan took 15 to 24 ms on an idle table, because Linux walks every bucket. `waiting_reloads_share_one` then failed, since its 50 requests reached the reload one by one. Now all waiting requests share the next scan.

**Cost.** Two such reads for each change through a loopback address, and a second descriptor for each connection. A member of the key file's group, or a proxy that runs as another user, needs `sudo` or a token. The group is not in the table, and the group database does not show whether its members can reach the file.

**Tests.** `loopback_without_a_token_takes_changes_only_from_users_that_can_read_the_key_file`, `open_socket_has_its_user_and_a_closed_one_has_none`.

**Not changed.** The API has no TLS, so the Kubernetes controller's token still crosses the nodes' network in the clear.
