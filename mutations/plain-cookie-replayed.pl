# A SYN cookie opens a flow each time that it is echoed.
s/self\.plain\.spent_cookies\.insert\(now, id\);/let _ = (now, id);/;
