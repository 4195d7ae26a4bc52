# A recovered session goes to the backend that the balancer would choose now.
s/fn handle_backup\(.*?Ok\(record\) if [^{]*\{\K/
    let mut record = record;
    let session = &mut record.session;
    if let Ok(placement) = self.place_flow(session.opener_tuple, session.opener, 0, None) {
        (session.acceptor, session.public_tuple.destination) = (placement.locator, placement.address);
    }/s;
