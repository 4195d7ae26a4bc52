read_globals = { "Dissector", "DissectorTable", "Pref", "Proto", "ProtoExpert", "ProtoField", "base", "bit", "expert" }
