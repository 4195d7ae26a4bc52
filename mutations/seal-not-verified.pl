# A gateway uses the decrypted record of any backup with a valid checksum, whatever its tag.
s/self\.key\.open_backup\(body\)\?/{ let _ = self.key.open_backup(body); body.get(13..).unwrap_or_default() }/;
