//! Library endpoints with echo traffic, driven from synchronous tests.

use std::net::SocketAddr;
use std::time::Duration;

use pumice::{Endpoint, EndpointConfig, FlowError, Listener, RefuseReason, Stream, get_flow_error};
use pumice_testbed::TIMEOUT;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;

use crate::fixture::SERVICE_NAME;

pub const MESSAGE: &[u8; 12] = b"echo message";

/// Its tasks run on other threads, also between calls of [`run`].
pub fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(3)
        .enable_all()
        .build()
        .unwrap()
}

#[track_caller]
pub fn run<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    runtime
        .block_on(async { tokio::time::timeout(TIMEOUT, future).await })
        .expect("timeout")
}

/// The socket is bound on the calling thread, and so in its network namespace.
pub fn start_endpoint(runtime: &Runtime, config: EndpointConfig) -> Endpoint {
    let endpoint = run(runtime, Endpoint::start(config)).unwrap();
    run(runtime, endpoint.wait_ready()).unwrap();
    endpoint
}

pub fn start_echo_backend(runtime: &Runtime, config: EndpointConfig) -> Endpoint {
    let backend = start_endpoint(runtime, config);
    runtime.spawn(serve_echo(backend.listen_service(SERVICE_NAME, 1).unwrap()));
    backend
}

pub async fn serve_echo(mut listener: Listener) {
    while let Ok(stream) = listener.accept().await {
        tokio::spawn(echo_stream(stream));
    }
}

pub async fn echo_stream(stream: Stream) -> std::io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    tokio::io::copy(&mut reader, &mut writer).await?;
    writer.shutdown().await
}

/// Retries while a gateway does not know the backend yet.
pub async fn connect_service(client: &Endpoint, destination: SocketAddr) -> Stream {
    loop {
        match client.connect(destination).await {
            Ok(stream) => return stream,
            Err(error) => assert_eq!(
                get_flow_error(&error),
                Some(FlowError::Refused(RefuseReason::NoBackend))
            ),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub fn open_streams(
    runtime: &Runtime,
    client: &Endpoint,
    destination: SocketAddr,
    count: usize,
) -> Vec<Stream> {
    (0..count)
        .map(|_| run(runtime, connect_service(client, destination)))
        .collect()
}

/// Sends a message on all `streams` at once, and checks each echo.
#[track_caller]
pub fn assert_echoes(runtime: &Runtime, streams: &mut [Stream]) {
    run(runtime, async {
        for stream in &mut *streams {
            stream.write_all(MESSAGE).await.unwrap();
        }
        for stream in streams {
            let mut echo = [0; MESSAGE.len()];
            stream.read_exact(&mut echo).await.unwrap();
            assert_eq!(&echo, MESSAGE);
        }
    });
}
