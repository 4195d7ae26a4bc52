# Narrower egress destinations stalled flows

**Found by** independent model testers. After a reload removed a prefix from `egress[].destinations`, its established flows hung with no reset. With XDP they went on until a gateway restarted.

**Root cause.** Workers check `destinations` in every segment, since they cannot recognize an established flow, but a reload compared only what decides the ports' owners.

**Fix.** A reload is refused unless the new prefixes cover the old ones. The rule's fingerprint is unchanged, so gateways of both versions agree. Checking only SYNs would let a host send data anywhere.

**Cost.** To withdraw a destination, the operator replaces the rule.

Test: `reload_widens_the_destinations_of_a_rule_and_never_narrows_them`.
