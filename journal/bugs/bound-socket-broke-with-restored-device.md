# A socket bound to the device broke when the device was restored

**Found by** an independent model tester. A socket with `SO_BINDTODEVICE` on the agent's device stopped after `ip link delete`, and was thought to be beyond repair.

**Root cause.** The socket holds the interface index, and the new device had another.

**Fix.** The agent creates the device with its former index (`TUNSETIFINDEX`), unless that is taken. If it was deleted while no agent ran, the index comes from the table number in the address rule, which outlives the device. A second model tester added that case.

**Test.** `socket_bound_to_the_device_outlives_its_deletion`.
