# A reload or restart lifted the connection limit

**Found by** an independent model tester. A service with a limit of 20 had 60 to 71 connections after three reloads, and 58 after a restart of its gateway.

**Root cause.** The count starts at 0 in new settings, and was set only at the next pass over the directory, up to 250 ms later.

**Fix.** It is also set before each snapshot is published.

**Cost.** A pass over the directory for each service with that limit, at each publication.

Test: `connection_limit_holds_straight_after_a_registration_and_a_reload`.
