# A gateway takes a backup under a key that it has never had for a lost one.
s/fn classify_failure.*?else \{\s+OpenError::\KNotKnownYet/Unverifiable/s;
