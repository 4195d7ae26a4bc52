//! Logs the changes of the gateway's state, its members and its directory.

use std::collections::BTreeMap;

use pumice_gateway::{Controller, DirectoryEvent, DirectoryEventKind, SettingsError, UnreadyCause};
use pumice_wire::GatewayInfo;

/// A heartbeat counts the gateways that answer it in one byte, which saturates.
const MAX_GATEWAY_COUNT: usize = u8::MAX as usize - 1;

#[derive(Default)]
pub(crate) struct EventLogger {
    /// As last logged, this gateway included.
    gateways: Vec<GatewayInfo>,
    unready_cause: Option<UnreadyCause>,
    start_refusal: Option<SettingsError>,
}

impl EventLogger {
    pub(crate) fn log_changes(&mut self, controller: &mut Controller) {
        while let Some(event) = controller.poll_directory_event() {
            log_directory_event(event);
        }
        let cause = controller.get_unready_cause();
        if std::mem::replace(&mut self.unready_cause, cause) != cause
            && let Some(cause) = cause.filter(|&cause| cause != UnreadyCause::CatchingUp)
        {
            tracing::error!("the gateway is not ready: {cause}");
        }
        if let Some(error) = controller.poll_copy_refusal() {
            tracing::warn!(%error, "refused a copy of the cluster configuration");
        }
        let refusal = controller.inspect().get_start_refusal();
        if std::mem::replace(&mut self.start_refusal, refusal.clone()) != refusal
            && let Some(refusal) = refusal
        {
            tracing::error!("the gateway runs without the change in its file: {refusal}");
        }
        let gateways = controller.get_gateways();
        if self.gateways == gateways {
            return;
        }
        let own_address = controller.get_info().data_address;
        let gateway_count = gateways.len();
        if gateway_count > MAX_GATEWAY_COUNT && self.gateways.len() <= MAX_GATEWAY_COUNT {
            tracing::error!(
                gateway_count,
                "a cluster supports at most {MAX_GATEWAY_COUNT} gateways, or it assumes a partition and withholds the RSTs of lost plain flows; remove some"
            );
        }
        let mut old_states = BTreeMap::from_iter(
            self.gateways
                .iter()
                .map(|info| (info.data_address, info.state)),
        );
        for &GatewayInfo {
            data_address: address,
            state,
            ..
        } in gateways
        {
            match old_states.remove(&address) {
                Some(old_state) if old_state == state => {}
                _ if address == own_address => {
                    tracing::info!(?state, gateway_count, "gateway state")
                }
                Some(_) => tracing::info!(%address, ?state, "member changed state"),
                None => tracing::info!(%address, ?state, gateway_count, "member joined"),
            }
        }
        for (address, last_state) in old_states {
            tracing::info!(%address, ?last_state, gateway_count, "member left");
        }
        self.gateways = gateways.to_vec();
    }
}

fn log_directory_event(event: DirectoryEvent) {
    let DirectoryEvent {
        incarnation,
        address,
        ..
    } = event;
    let endpoint_id = event.endpoint_id.0;
    // Each kind has its own call site, and so its own rate limit.
    match event.kind {
        DirectoryEventKind::Registered => {
            tracing::info!(endpoint_id, %incarnation, %address, "endpoint registered")
        }
        DirectoryEventKind::Departed => {
            tracing::info!(endpoint_id, %incarnation, %address, "endpoint departed")
        }
        DirectoryEventKind::Fenced => {
            tracing::warn!(endpoint_id, %incarnation, %address, "endpoint fenced")
        }
        DirectoryEventKind::InnerAddressInUse(holder) => {
            let holder_id = holder.0;
            tracing::warn!(endpoint_id, holder_id, %address, "endpoint fenced: another identifier holds its inner address")
        }
        DirectoryEventKind::UnknownService => {
            tracing::warn!(endpoint_id, %address, "endpoint offers a service that is not in `services`, or has the other protocol there")
        }
        DirectoryEventKind::Revoked => {
            tracing::warn!(endpoint_id, %incarnation, %address, "endpoint revoked")
        }
        DirectoryEventKind::Unresponsive => {
            tracing::warn!(endpoint_id, %incarnation, %address, "endpoint unresponsive")
        }
    }
}
