# A gateway seals with the key of its own cluster secret, whichever issued the holder's credential.
s/\(fingerprint == secret_fingerprint\)\.then_some\(\Kkey\)/&self.keys[0])/;
