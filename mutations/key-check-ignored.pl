# An endpoint has no backup resealed after the renewal of its credential.
s/\.is_some_and\(\|key\| summary\.is_outdated\(key\)\)/.is_some_and(|key| key.key_id != pumice_wire::DERIVED_KEY_ID && summary.is_outdated(key))/;
