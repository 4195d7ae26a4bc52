//! A library stream never ends in a way that hides lost data, or that leaves its peer waiting.

use std::io::ErrorKind;
use std::time::Duration;

use pumice::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;

use crate::echo::{connect_service, create_runtime, run, start_endpoint};
use crate::fixture::*;
use crate::library::Endpoints;
use crate::streams::{read_all, run_with_endpoints};

/// Makes `stream` fail with data that its peer has not acknowledged. No call returns the failure.
async fn lose_written_data(stream: &mut Stream, peer: Stream) {
    // The length is above the peer's receive buffer.
    stream.write_all(&vec![7; 5 << 20]).await.unwrap();
    stream.shutdown().await.unwrap();
    peer.reset();
    while stream.get_unacknowledged_length() > 0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[test]
fn close_fails_after_a_loss_that_no_call_has_returned() {
    for is_dropped in [false, true] {
        run_with_endpoints(async |mut endpoints| {
            let (mut stream, accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
            lose_written_data(&mut stream, accepted).await;
            let _stream = (!is_dropped).then_some(stream);
            let error = endpoints.client.close(Duration::ZERO).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::ConnectionAborted);
        });
    }
}

#[test]
fn close_succeeds_after_a_returned_failure_and_after_a_deliberate_reset() {
    run_with_endpoints(async |mut endpoints| {
        for call in ["read", "write", "shutdown", "wait_closed"] {
            let (mut stream, accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
            lose_written_data(&mut stream, accepted).await;
            let has_failed = match call {
                "read" => stream.read_u8().await.is_err(),
                "write" => stream.write_u8(7).await.is_err(),
                "shutdown" => stream.shutdown().await.is_err(),
                _ => stream.wait_closed().await.is_err(),
            };
            assert!(has_failed, "{call}");
        }
        let (mut stream, _accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.write_all(&vec![7; 5 << 20]).await.unwrap();
        stream.reset();
        endpoints.client.close(Duration::ZERO).await.unwrap();
    });
}

/// The endpoint runs on another runtime, so it is certain to transmit what the drops queue.
#[test]
fn runtime_shutdown_resets_the_streams_of_its_tasks() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    for (handle, expected_ending) in [
        ("stream", Err(ErrorKind::ConnectionReset)),
        ("write half", Err(ErrorKind::ConnectionReset)),
        ("shut down stream", Ok(())),
    ] {
        let (mut stream, mut accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
        run(&runtime, accepted.write_u8(7)).unwrap();
        let task_runtime = create_runtime();
        let mut _reader = None;
        match handle {
            "stream" => hold_in_task(task_runtime.handle(), accepted),
            "write half" => {
                let (reader, writer) = accepted.into_split();
                _reader = Some(reader);
                hold_in_task(task_runtime.handle(), writer);
            }
            _ => {
                run(&runtime, accepted.shutdown()).unwrap();
                hold_in_task(task_runtime.handle(), accepted);
            }
        }
        drop(task_runtime);
        let result = run(&runtime, read_all(&mut stream));
        assert_eq!(result, (vec![7], expected_ending), "{handle}");
    }
}

#[test]
fn runtime_shutdown_resets_flows_that_no_gateway_has_cached() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let client_runtime = create_runtime();
    let client = start_endpoint(&client_runtime, fixture.create_config(None));
    let mut stream = run(&client_runtime, connect_service(&client, SERVICE_ADDRESS));
    let _accepted = run(&runtime, endpoints.listener.accept()).unwrap();
    fixture.evict_sessions();
    drop(runtime);
    let result = run(&client_runtime, read_all(&mut stream));
    assert_eq!(result, (vec![], Err(ErrorKind::ConnectionReset)));
}

fn hold_in_task(runtime: &Handle, value: impl Send + 'static) {
    runtime.spawn(async move {
        let _value = value;
        std::future::pending::<()>().await
    });
}

#[test]
fn write_half_with_reset_on_drop_ends_in_order_after_its_shutdown() {
    run_with_endpoints(async |mut endpoints| {
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.set_reset_on_drop(true);
        let (mut reader, mut writer) = stream.into_split();
        writer.write_u8(7).await.unwrap();
        writer.shutdown().await.unwrap();
        drop(writer);
        assert_eq!(read_all(&mut accepted).await, (vec![7], Ok(())));
        accepted.write_u8(8).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 8);
    });
}

#[test]
fn dropped_write_half_with_reset_on_drop_sends_nothing_until_the_read_half_is_dropped() {
    run_with_endpoints(async |mut endpoints| {
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.set_reset_on_drop(true);
        let (reader, writer) = stream.into_split();
        drop(writer);
        let result = tokio::time::timeout(Duration::from_secs(2), read_all(&mut accepted)).await;
        assert!(result.is_err(), "the peer has read {result:?}");
        drop(reader);
        let expected = (Vec::new(), Err(ErrorKind::ConnectionReset));
        assert_eq!(read_all(&mut accepted).await, expected);
    });
}

#[test]
fn read_half_with_reset_on_drop_outlives_the_write_half() {
    run_with_endpoints(async |mut endpoints| {
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.set_reset_on_drop(true);
        let (mut reader, mut writer) = stream.into_split();
        writer.write_u8(7).await.unwrap();
        drop(writer);
        assert_eq!(accepted.read_u8().await.unwrap(), 7);
        accepted.write_u8(8).await.unwrap();
        assert_eq!(reader.read_u8().await.unwrap(), 8);
        drop(reader);
        let expected = (Vec::new(), Err(ErrorKind::ConnectionReset));
        assert_eq!(read_all(&mut accepted).await, expected);
    });
}
