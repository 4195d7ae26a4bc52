# XDP forwarded no UDP of port lists and `*` credentials

**Found by** a tester: the program forwarded 0 of 3,980 datagrams of a service with `ports`, or of a backend whose credential is for `*`.

**Root cause.** The worker recorded a grant only if the credential had exactly the service's id (`contains`). Its own check of the datagram used `allows_service`.

**Fix.** Both use `allows_service`. Every other reader of `Claims::services` was checked: each uses `covers`, or means the exact names (a bit of `unknown_service_mask`, the choice between a heartbeat and a service table).

Test: the XDP tests of UDP now give the holder of their flows with affinity a credential for `*`.
