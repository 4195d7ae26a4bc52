# Generic XDP took a batch of datagrams for one

**Found by** an independent model tester. Behind a virtual link, 50 exchanges of 3,500 bytes took 11 s instead of 0.04 s, with 300 `malformed` drops.

**Root cause.** Such a link passes a `UDP_SEGMENT` batch on as one packet. Generic mode runs before its segmentation and cannot see the segment size, so the program copied it to a ring as one datagram.

**Fix.** In generic mode, only a payload that ends with its first frame takes a ring. A length limit would miss batches of short datagrams. Turning the rings off in generic mode was tried first, and also
turned off the program's recoveries, which an existing test noticed. The check is a function of its own, so that the code that the verifier of Linux 6.1 accepted is unchanged; it was not run there.

**Cost.** In generic mode, bundles take the sockets.

Test: `every_datagram_of_a_batch_arrives_in_generic_mode`.
