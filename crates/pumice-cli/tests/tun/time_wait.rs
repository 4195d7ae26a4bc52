//! A backend that closes first, with few public ports.

use std::io::Read;

use pumice_testbed::{retry_on_interrupt, wait_for_value};

use crate::fixture::{Network, SERVICE_IPV4, accept_stream};
use crate::streams::exchange_messages;

#[test]
fn time_wait_gives_up_a_tuple_that_is_in_demand() {
    let Some(network) = Network::start_with(&[], |config| {
        config.public.ports = "5000".parse().unwrap();
    }) else {
        return;
    };
    let _agents = network.start_agents();
    let listener = network.listen();
    let mut refusal_count = 0;
    // TIME_WAIT lasts 60 s, and attempts are 1 s apart.
    for _ in 0..3 {
        let mut client = wait_for_value("the tuple is free", || {
            let result = network.connect(SERVICE_IPV4).inspect_err(|_| {
                refusal_count += 1;
                assert!(refusal_count < 45, "TIME_WAIT holds the tuple");
                std::thread::sleep(std::time::Duration::from_secs(1));
            });
            result.ok()
        });
        let server = accept_stream(&listener);
        exchange_messages(&client, &server);
        drop(server);
        assert_eq!(retry_on_interrupt(|| client.read(&mut [0])).unwrap(), 0);
    }
}
