# The entry of an ended holder resets every connection on its tuple.
s/\|\(id, incarnation\)\| \Ksnapshot\.directory\.has_ended\(id, incarnation\)/!snapshot.directory.get_former_incarnations(id).is_empty() || snapshot.directory.has_ended(id, incarnation)/;
