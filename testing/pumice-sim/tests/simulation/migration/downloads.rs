//! Downloads that lose their path through a NAT, while their device has nothing to send.

use super::*;

/// The longest time without data on any of `downloads`, each of which sends a full segment every 50 ms.
fn measure_stall(cluster: &mut TestCluster, downloads: &[Connection], duration: Micros) -> Micros {
    measure_stall_with_interval(cluster, downloads, duration, SECOND / 20)
}

/// The same with a full segment every `interval`.
fn measure_stall_with_interval(
    cluster: &mut TestCluster,
    downloads: &[Connection],
    duration: Micros,
    interval: Micros,
) -> Micros {
    let start = cluster.now();
    let (mut progress, mut max_stall) = (vec![(0, start); downloads.len()], 0);
    while cluster.now() < start + duration {
        for download in downloads {
            cluster.send(download.acceptor, &[7; 1100]);
        }
        cluster.run_for(interval);
        for (download, (length, time)) in downloads.iter().zip(&mut progress) {
            let new_length = cluster.get_flow(download.opener).received.len();
            if std::mem::replace(length, new_length) != new_length {
                *time = cluster.now();
            }
            max_stall = max_stall.max(cluster.now() - *time);
        }
    }
    max_stall
}

/// Applies `fault` to a device with `download_count` downloads and `idle_count` idle flows, at several
/// phases of the device's timer.
fn assert_prompt_recovery(
    (download_count, idle_count): (usize, usize),
    fault: impl Fn(&mut TestCluster, Connection),
) {
    for kind in NatKind::ALL {
        for phase in 0..5 {
            let (mut cluster, _) = create_cluster::<4>();
            cluster.network.is_recording = false;
            let flows = open_translated_flows(&mut cluster, kind, download_count + idle_count);
            cluster.run_for(30 * SECOND * Micros::from(idle_count > 0));
            let downloads = &flows[..download_count];
            measure_stall(&mut cluster, downloads, 3 * SECOND + phase * SECOND / 5);
            fault(&mut cluster, downloads[0]);
            let stall = measure_stall(&mut cluster, downloads, 8 * SECOND);
            assert!(
                stall < 2 * SECOND,
                "{kind:?}, phase = {phase}: stall = {stall} µs"
            );
        }
    }
}

fn kill_gateway(cluster: &mut TestCluster, download: Connection) {
    let gateway = cluster.find_gateway(download.opener).unwrap();
    cluster.kill(gateway);
}

#[test]
fn each_of_several_downloads_survives_the_death_of_its_gateway() {
    assert_prompt_recovery((8, 0), kill_gateway);
}

#[test]
fn download_beside_idle_flows_survives_the_death_of_its_gateway() {
    assert_prompt_recovery((1, 3), kill_gateway);
}

#[test]
fn each_of_several_downloads_survives_a_rebinding() {
    assert_prompt_recovery((8, 0), |cluster, _| cluster.nats[0].clear_mappings());
}

#[test]
fn each_of_several_slow_downloads_survives_the_death_of_its_gateway() {
    for kind in NatKind::ALL {
        for (phase, interval) in (0..5).zip([SECOND / 2, SECOND / 4].into_iter().cycle()) {
            let (mut cluster, _) = create_cluster::<4>();
            let downloads = open_translated_flows(&mut cluster, kind, 8);
            let duration = 10 * SECOND + phase * SECOND / 4;
            let stall = measure_stall_with_interval(&mut cluster, &downloads, duration, interval);
            assert!(stall < SECOND, "stall = {stall} µs before the fault");
            kill_gateway(&mut cluster, downloads[0]);
            let stall =
                measure_stall_with_interval(&mut cluster, &downloads, 40 * SECOND, interval);
            assert!(
                stall < 3 * SECOND,
                "{kind:?}, phase = {phase}: stall = {stall} µs"
            );
        }
    }
}
