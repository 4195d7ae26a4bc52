# A default route failed netfilter's reverse-path filter

**Found by** an independent model tester. Behind `fib saddr . mark . iif oif missing drop`, `--route 0.0.0.0/0 --route ::/0` blocked incoming IPv4 connections and all IPv6 flows.

**Root cause.** The rules took a TCP lookup without a source port for a `connect`. Netfilter's lookup has the protocol and no ports either.

**Fix.** The rules take only lookups without a source address, which netfilter's always has. For IPv6, two `goto` rules skip `::/1` and `8000::/1`. Which of the old rules
misled the IPv6 lookup was not traced.

**Test.** `default_route_works_with_a_netfilter_reverse_path_filter`.
