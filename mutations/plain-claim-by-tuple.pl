# An endpoint claims every segment on a tuple that it holds, whatever its sequence numbers.
s/pub fn classify_segment.*?\K_ => Match::Foreign/_ => Match::Current/s;
