//! The library's streams and listeners behave as tokio's do.

use std::io::{ErrorKind, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pumice::{Endpoint, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::echo::{connect_service, create_runtime, run};
use crate::fixture::*;
use crate::library::Endpoints;

pub fn run_with_endpoints(test: impl AsyncFnOnce(Endpoints)) {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    run(&runtime, test(endpoints));
}

pub async fn read_all(stream: &mut Stream) -> (Vec<u8>, Result<(), ErrorKind>) {
    let mut bytes = Vec::new();
    let result = stream.read_to_end(&mut bytes).await;
    (bytes, result.map(drop).map_err(|error| error.kind()))
}

#[test]
fn response_precedes_the_reset_for_unread_input() {
    run_with_endpoints(async |mut endpoints| {
        let response = vec![7; 1 << 20];
        for expected_ending in [Ok(()), Err(ErrorKind::ConnectionReset)] {
            let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
            stream.write_all(b"request").await.unwrap();
            accepted.read_u8().await.unwrap();
            accepted.write_all(&response).await.unwrap();
            if expected_ending.is_ok() {
                accepted.shutdown().await.unwrap();
            }
            drop(accepted);
            let (bytes, ending) = read_all(&mut stream).await;
            assert_eq!((bytes.len(), ending), (response.len(), expected_ending));
        }
    });
}

#[test]
fn halves_peek_and_vectored_writes_work() {
    run_with_endpoints(async |mut endpoints| {
        let (stream, accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        let (other_reader, mut writer) = stream.into_split();
        let (mut reader, other_writer) = accepted.into_split();
        let slices = [&b"ab"[..], b"", b"c"].map(IoSlice::new);
        assert_eq!(writer.write_vectored(&slices).await.unwrap(), 3);
        drop(writer);
        assert_eq!(reader.peek(&mut [0; 2]).await.unwrap(), 2);
        let pumice::ReuniteError(mut other_reader, other_writer) =
            other_reader.reunite(other_writer).unwrap_err();
        let mut accepted = reader.reunite(other_writer).unwrap();
        assert_eq!(read_all(&mut accepted).await, (b"abc".to_vec(), Ok(())));
        accepted.split().1.write_u8(7).await.unwrap();
        assert_eq!(other_reader.read_u8().await.unwrap(), 7);
    });
}

#[test]
fn full_backlog_refuses_new_streams_and_resets_none() {
    run_with_endpoints(async |mut endpoints| {
        endpoints
            .listener
            .set_max_backlog_length(4.try_into().unwrap());
        let mut streams = Vec::new();
        for _ in 0..4 {
            streams.push(connect_service(&endpoints.client, SERVICE_ADDRESS).await);
        }
        while endpoints.listener.get_backlog_length() < streams.len() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let error = endpoints.client.connect(SERVICE_ADDRESS).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
        for _ in &streams {
            endpoints
                .listener
                .accept()
                .await
                .unwrap()
                .write_u8(7)
                .await
                .unwrap();
        }
        for stream in &mut streams {
            assert_eq!(read_all(stream).await, (vec![7], Ok(())));
        }
        endpoints.open_streams(SERVICE_ADDRESS).await;
    });
}

#[test]
fn close_fails_only_if_data_is_undelivered() {
    // The second length is above the peer's receive buffer.
    for (length, is_delivered) in [(1 << 20, true), (5 << 20, false)] {
        run_with_endpoints(async |mut endpoints| {
            let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
            stream.write_all(&vec![7; length]).await.unwrap();
            while is_delivered && stream.get_unacknowledged_length() > 0 {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            drop(stream);
            let result = endpoints.client.close(Duration::from_secs(1)).await;
            let (bytes, ending) = read_all(&mut accepted).await;
            assert_eq!(
                [result.is_ok(), bytes.len() == length, ending.is_ok()],
                [is_delivered; 3]
            );
        });
    }
}

#[test]
fn reader_that_is_always_ready_yields_to_other_tasks() {
    run_with_endpoints(async |mut endpoints| {
        const LENGTH: usize = 1000;
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.write_all(&[7; LENGTH]).await.unwrap();
        accepted.readable().await.unwrap();
        let tasks = tokio::task::LocalSet::new();
        let reader = tasks.spawn_local(async move {
            let has_run = Arc::new(AtomicBool::new(false));
            let flag = has_run.clone();
            tokio::task::spawn_local(async move { flag.store(true, Relaxed) });
            for _ in 0..LENGTH {
                accepted.read_u8().await.unwrap();
            }
            has_run.load(Relaxed)
        });
        assert!(tasks.run_until(reader).await.unwrap());
    });
}

#[test]
fn keepalive_of_one_stream_detects_a_lost_path() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let start = Endpoints::start(&mut fixture, |config| {
        config.user_timeout = Duration::from_secs(3).into()
    });
    let mut endpoints = run(&runtime, start);
    let (mut stream, _accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    stream
        .set_keepalive(Some(Duration::from_millis(50)))
        .unwrap();
    pumice_testbed::wait_until("keepalives are answered", || {
        endpoints.client.get_status().counters.segment_count > 5
    });
    fixture.cluster.kill_gateway(0).unwrap();
    assert_eq!(
        run(&runtime, read_all(&mut stream)).1,
        Err(ErrorKind::TimedOut)
    );
}

#[test]
fn try_read_and_try_write_keep_a_stored_waker() {
    struct Notifier(tokio::sync::Notify);
    impl std::task::Wake for Notifier {
        fn wake(self: Arc<Self>) {
            self.0.notify_one();
        }
    }

    run_with_endpoints(async |mut endpoints| {
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        let notifier = Arc::new(Notifier(tokio::sync::Notify::new()));
        let waker = notifier.clone().into();
        let context = &mut std::task::Context::from_waker(&waker);

        assert!(std::pin::pin!(stream.readable()).poll(context).is_pending());
        stream.try_read(&mut [0]).unwrap_err();
        accepted.write_u8(7).await.unwrap();
        notifier.0.notified().await;

        let chunk = vec![7; 1 << 20];
        while stream.try_write(&chunk).is_ok()
            || std::pin::pin!(stream.writable()).poll(context).is_ready()
            || stream.try_write(&chunk).is_ok()
        {}
        tokio::spawn(async move { tokio::io::copy(&mut accepted, &mut tokio::io::sink()).await });
        notifier.0.notified().await;
    });
}

#[test]
fn listener_never_gets_the_port_of_another_service() {
    let mut fixture = Fixture::start(1);
    let names = [SERVICE_NAME, "admin"];
    let credential = fixture.cluster.issue_credential("a", &names).unwrap();
    // This runtime does not run the backend between the calls below, so no gateway hears of them.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().unwrap();
    run(&runtime, async {
        let config = fixture.create_config(Some(&credential));
        let backend = Endpoint::start(config).await.unwrap();
        let client = Endpoint::start(fixture.create_config(None)).await.unwrap();
        let web_listener = backend.listen_service(SERVICE_NAME, 1).unwrap();
        let web_address = web_listener.local_addr().unwrap();
        let _first = connect_service(&client, SERVICE_ADDRESS).await;
        // The backend has not yet read this connection's final ACK.
        let mut stream = connect_service(&client, SERVICE_ADDRESS).await;
        drop(web_listener);
        let mut admin_listener = backend.listen_service("admin", 1).unwrap();
        tokio::select! {
            _ = admin_listener.accept() => panic!("`admin` has accepted a connection to `web`"),
            (_, ending) = read_all(&mut stream) => assert_eq!(ending, Err(ErrorKind::ConnectionReset)),
        }
        let error = backend.listen(web_address).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::AddrInUse);
        let web_listener = backend.listen_service(SERVICE_NAME, 1).unwrap();
        assert_eq!(web_listener.local_addr().unwrap(), web_address);
    });
}

#[test]
fn endpoint_reads_its_queued_datagrams_before_it_yields_to_other_tasks() {
    const DATAGRAM_COUNT: u64 = 200;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let (fixture, runtime) = (Fixture::start(1), builder.enable_all().build().unwrap());
    let endpoint = crate::echo::start_endpoint(&runtime, fixture.create_config(None));
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for _ in 0..DATAGRAM_COUNT {
        socket.send_to(&[0], endpoint.underlay_address()).unwrap();
    }
    let other_task = runtime.spawn(async move {
        let mut counts = std::collections::BTreeSet::new();
        while counts.last() != Some(&DATAGRAM_COUNT) {
            counts.insert(endpoint.get_status().counters.malformed_count);
            tokio::task::yield_now().await;
        }
        counts
    });
    let counts = run(&runtime, other_task).unwrap();
    // A loaded kernel may deliver the last datagrams late.
    assert!(
        counts.len() <= 4,
        "the other task ran after {counts:?} datagrams"
    );
}
