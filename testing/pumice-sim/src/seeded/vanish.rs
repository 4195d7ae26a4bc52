//! Seeds in which backends keep sending to devices that have lost power.

use pumice_check::{Action, Direction, Event, FlowClass, Initiator, Role, SECOND, to_micros};

use super::script::{Generator, MILLISECOND, Script, to_duration};

/// Adds a class whose devices vanish before the first gateway fault, and a push to each of them. Those
/// pushes are never answered, and must delay no other flow.
pub fn add_vanished_devices(script: &mut Script, generator: &mut Generator) {
    let scenario = &mut script.scenario;
    let fault_times = (scenario.events.iter())
        .filter(|event| (event.targets.iter()).any(|target| target.has_role(Role::Gateway)))
        .map(|event| to_micros(event.at));
    let fault_time = fault_times
        .min()
        .unwrap_or(SECOND)
        .clamp(SECOND, 12 * SECOND);
    let lead_time = generator.draw_scale(MILLISECOND..=fault_time / 4);
    let vanish_time = fault_time - lead_time;

    let mut class = FlowClass::new("vanished", Direction::Inbound);
    class.count = Some(generator.draw_scale(1..=400));
    (class.start, class.stop) = (
        to_duration(100 * MILLISECOND),
        Some(to_duration(vanish_time)),
    );
    class.network.shared_hosts = Some(false);
    class.allow_refused = true;
    let push_time = vanish_time + generator.draw_number(0..=lead_time);
    scenario.events.extend([
        Event {
            flows: Some(class.name.clone()),
            ..Event::new(to_duration(vanish_time), Action::Vanish)
        },
        Event {
            flows: Some(class.name.clone()),
            initiator: Some(Initiator::Acceptor),
            ..Event::new(to_duration(push_time), Action::Burst)
        },
    ]);
    scenario.flows.push(class);
}
