# A group's host neither served nor exited after a change of its address

**Found by** an independent model tester. 150 s after the change, the process ran and had logged nothing.

**Cause.** A host's identity in its group follows from its address, and its keys count only from there. It enrolled only at its start and after a change of the file.

**Fix.** Once no gateway has accepted it for 30 s, or for a shorter `user_timeout`, it enrolls again. If that gives other claims, it resets its flows and exits with 1, so that a service manager restarts it. An outage gives no answer or the same claims, and ends nothing.

**A late exit.** The host exited 33 to 65 s after the change, in 11 runs. The 30 s began only when its list of gateways was empty, and a gateway stays listed while it answers any datagram. They now begin when no gateway answers heartbeats.

**Cost.** One request every few seconds from each host of a group that no gateway accepts. The flows of the former identity cannot continue.

The same runs showed that an agent which restarted after its group's revocation left its device and sockets, since the enrollment fails before anything is restored. It now cleans up on that error.

**Tests.** `endpoint_is_cut_off_although_gateways_answer_its_other_datagrams`, `host_of_a_group_outlasts_an_outage_and_exits_after_a_change_of_its_address` and `agent_that_restarts_after_its_groups_revocation_removes_its_device_and_sockets`.
