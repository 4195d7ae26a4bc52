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

The override for XDP was not tried then.

## Repeated, with XDP

At `263c9b3` the page's commands passed again. Two connections continued across a reload, a restart and a SIGKILL of the gateway and a restart of the agent. The drop-in for plain peers worked.
**With XDP the gateway did not start,** on Debian's 6.1.0-50 or 6.12.124, and not as root either. The [earlier check](miss-path.md#wrong-guesses) of those kernels had only loaded the program.

| kernel | symptom | cause | fix |
|---|---|---|---|
| 6.1 | `EINVAL` when the first chunks are published | The template of the map of maps had BTF, and the chunks have none. `bpf_map_meta_equal` compares `timer_off`, which then holds two different error codes. | The template gives sizes instead of types. |
| 6.1, with `[plain]` | The verifier refuses an index into a holder bucket. | The compiler spilled the index before it compared it. | `bound_index` compares in assembly. |
| 6.12 | The verifier follows SipHash's loop past the buffer. | The loop's limit is a multiple of 8, and its upper bound was 275. That leaves an empty range after 272, where the verifier seems to discard the bounds. | `handle_answer` erases that bound, which leaves 752. |

The first attempt at the last fix erased the bound inside `authenticate`. The compiler then kept the loop's limit on the stack, which 6.12 accepts and 6.1 refuses.
So any change of the program or the compiler can break these kernels again, and CI has neither.

With the fixes and the documented override, on both kernels, a proxied and a plain connection continued across a restart of the gateway, and the program forwarded their packets and recovered one flow.
The gateway also starts with an IPv6 address, and without `[plain]`. The cost of the two added instruction sequences was not measured.

On 6.1, with both endpoints behind one veth, the interface counted 22 frames as sent with `XDP_TX` and its peer received none. `veth_xdp_flush` there wakes only a peer that has an XDP program. Two veths work, and so does one on 7.3.
