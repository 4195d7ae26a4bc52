# A gateway uses the decrypted record of any backup with a valid checksum, whatever its tag.
s/key\.open_backup\(body\)\?/{ let _ = key.open_backup(body); body.get(13..).unwrap_or_default() }/;
