# An idle cache decayed instead of emptying

**Found by** the unit test that fills the cache and expects no memory in use after two idle timeouts. 3,926 of 333,333 entries were left.

**Root cause.** A sweep examines 1,024 entries a step, and the interval between steps was the pass time divided by the *current* number of steps. Each
step that removed entries lengthened the next interval, so the count fell by a factor of e in each pass time and did not reach 0 in one.

**Fix.** The pace follows the entry count at the start of the pass, or the current one if that is higher.
