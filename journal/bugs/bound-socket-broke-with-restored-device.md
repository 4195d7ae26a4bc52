# A socket bound to the device broke when the device was restored

**Found by** an independent model tester. A socket with `SO_BINDTODEVICE` on the agent's device stopped after `ip link delete`, and was thought to be beyond repair.

**Root cause.** The socket holds the interface index, and the new device had another.

**Fix.** The agent creates the device with its former index (`TUNSETIFINDEX`), unless that is taken. A device that is deleted while no agent runs still gets a new one.

**Test.** `socket_bound_to_the_device_outlives_its_deletion`.
