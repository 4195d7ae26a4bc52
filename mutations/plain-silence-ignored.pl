# A backend without a lease does not prevent an RST.
s/index\.silent_services\.extend\(member\.services\);//;
