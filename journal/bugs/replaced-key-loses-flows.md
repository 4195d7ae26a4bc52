# Correcting a key file lost the flows that were sealed with the wrong one

**Open. Found by** the simulator, in seed 210082543. Behind a partition, a gateway rotated to another key 3 than its peer, and resealed every backup. It then got the peer's file, and the flows timed out.

**Root cause.** The reload drops the only copy of that key.

Test: `known_issue_flows_outlive_a_key_that_is_replaced_under_its_id`.
