# A window update or a RST never failed over

**Symptom.** A reader that resumed just after its gateway died stalled for 19 to 102 s. A lost RST left the peer waiting for its keepalive, over two hours.

**Root cause.** Only a missing answer moves a flow, and TCP answers neither segment.

**Fix.** The flow awaits a confirmation of both. At a timeout it repeats the segment with a probe that the peer must answer, and moves like any other flow.

Tests: `unanswered_segments.rs` in the simulator.
