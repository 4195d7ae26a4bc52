# A candidate without a lease does not prevent an RST.
s/Some\(silent\) =>.*?\Klookup\.is_vetoed \|=/_ =/s;
