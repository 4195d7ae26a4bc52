# An acceptor takes a SYN whose tuple another session holds.
s/fn check_admission\(.*?\Kflows\s*\.find_by_tuple\([^\n]*?\)\s*\.is_some\(\)/false/s;
