# A repeated out-of-order segment did not count as a duplicate

**Found by** a scripted test: the device cannot reach gateway 1, and gateway 2 cannot reach the device.
The only working path is forward through 2 and back through 1. A 20 kB transfer timed out.

**Cause.** A receiver tries another gateway for its answer when duplicates repeat, and a duplicate was a
segment below the last acknowledgment. But a loss probe repeats the *newest* segment. With the rest of the
window lost, that one is never below the acknowledgment, so the backend answered through gateway 2 for ever.

**Fix.** A segment that ends where the previous one ended is a duplicate too. Two refinements came with it:
a burst of duplicates counts once, and an opener does not follow the gateway that delivered an answer to its
own segment, because its own choice has just been shown to work.
