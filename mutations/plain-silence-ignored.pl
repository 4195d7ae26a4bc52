# A backend without a lease does not prevent an RST.
s/index\.limit_service\(service_id, member\.reported_at\);/let _ = service_id;/;
