# The units under systemd

## Problem

`systemd-analyze verify` passed, but the units had never run. A system call filter or a missing capability shows only at run time.

## Method

A container needs control groups of its own, and the machine's belong to other programs. So the trial used a virtual machine without a network: Debian 12 from `debootstrap`,
with systemd 252 and Linux 6.1, under QEMU's software emulation. A script installed the package and followed [Installation](../docs/installation.md#systemd).

| step | result |
|---|---|
| install; nothing starts | passed |
| gateway, `serve`, `connect` (by DNS name) and two agents carry HTTP | passed |
| two open connections across a restart of the gateway, of each agent, and a SIGKILL of the gateway | both continued |
| reload; reload and restart with a bad file | the reload fails and the gateway stays up; the restart fails once, without a loop |
| `key add` and `key activate` as root, then reload as `pumice` | passed |
| the flow log in `/var/lib/pumice`, the admin socket in `/run/pumice`, the override for a low port | passed |
| SIGKILL of each endpoint | restarted, and carried traffic |
| the gateway's address appears 25 s after its start | **failed** |
| stop removes the agent's device; purge stops everything and keeps the keys | passed |

## The failure

With the default `RestartSec` of 100 ms, the gateway failed to bind five times at once, and systemd gave up for good. Five quick crashes would have done the same. The units now have
`StartLimitIntervalSec=0` and `RestartSec=1s`, and the step passes. The cost is a later restart after a crash: 1 s instead of 0.1 s.

The override for XDP was not tried.
