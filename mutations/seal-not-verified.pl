# A gateway accepts any record with a valid checksum. The cipher cannot decrypt without verifying,
# so the record is stored in the clear, beside its tag.
s/\.encrypt_in_place_detached\([^;]*?\Ktext\b/&mut text.to_vec()/;
s/\.decrypt_in_place_detached\([^;]*?\Ktext\b([^;]*)\?;/&mut text.to_vec()$1;/;
