# A device's retries kept a broken NAT entry alive

**Found by** an independent model tester. A router lacked its masquerade rule for 3 s. The entries of that time stayed untranslated, 10 of 10 flows were reset, and no new one opened.

**Cause.** A device had one UDP port for life, and its resends refreshed each entry before it could expire.

**Fix.** A device that may have a NAT takes another port when it has kept sending for a twelfth of `user_timeout` and got no answer, and again after each quarter. Its flows then migrate.
`connect` with `AF_UNSPEC` releases a port that the kernel chose, so the descriptor and its registrations stay.
Falling silent until the entry expires would delay the end of every ordinary outage by 30 s.

**Cost.** After an outage of over 10 s, such a device's flows each need a migration.

The kernel does not release a port that was named at `bind`. So a restarted TUN agent takes its saved one through `IP_LOCAL_PORT_RANGE`, which needs Linux 6.3.

**Tests.** `device_leaves_a_port_whose_nat_entry_is_broken` and `only_a_port_that_was_bound_as_changeable_changes`.
