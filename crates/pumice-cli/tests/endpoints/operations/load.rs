//! Echo backends, and a bounded load of busy, idle and short flows that checks every byte.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use pumice::{Endpoint, Listener, Stream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::task::JoinSet;

const BUSY_FLOW_COUNT: usize = 32;
const IDLE_FLOW_COUNT: usize = 200;
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(20);
/// Several segments.
const MESSAGE_LENGTH: usize = 3000;

pub async fn serve_flows(mut listener: Listener, backend_id: u8) {
    while let Ok(stream) = listener.accept().await {
        tokio::spawn(echo_bytes(stream, backend_id));
    }
}

pub async fn echo_bytes(stream: impl AsyncRead + AsyncWrite, backend_id: u8) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    writer.write_u8(backend_id).await?;
    tokio::io::copy(&mut reader, &mut writer).await?;
    writer.shutdown().await
}

/// A connection to an echo backend.
pub struct Flow {
    stream: Stream,
    pub backend_id: u8,
    messages: blake3::OutputReader,
}

impl Flow {
    pub async fn start(mut stream: Stream) -> io::Result<Self> {
        Ok(Self {
            backend_id: stream.read_u8().await?,
            messages: crate::fixture::generate_bytes(&stream.local_address().to_string()),
            stream,
        })
    }

    pub async fn exchange(&mut self) -> io::Result<()> {
        let (mut message, mut echo) = (vec![0; MESSAGE_LENGTH], vec![0; MESSAGE_LENGTH]);
        self.messages.fill(&mut message);
        self.stream.write_all(&message).await?;
        self.stream.read_exact(&mut echo).await?;
        assert!(echo == message, "the echo differs from the message");
        Ok(())
    }
}

/// Each task panics when its flow breaks or a connection is refused.
pub struct Load {
    tasks: JoinSet<()>,
    idle_flows: Vec<Flow>,
    is_stopping: Arc<AtomicBool>,
}

impl Load {
    pub async fn start(client: &Endpoint, service: SocketAddr) -> Self {
        let mut load = Self {
            tasks: JoinSet::new(),
            idle_flows: Vec::new(),
            is_stopping: Arc::default(),
        };
        for _ in 0..IDLE_FLOW_COUNT {
            load.idle_flows.push(open_flow(client, service).await);
        }
        for index in 0..=BUSY_FLOW_COUNT {
            let (client, is_stopping) = (client.clone(), load.is_stopping.clone());
            let mut flow = open_flow(&client, service).await;
            load.tasks.spawn(async move {
                while !is_stopping.load(Ordering::Relaxed) {
                    tokio::time::sleep(EXCHANGE_INTERVAL).await;
                    // The last task keeps handshakes in flight.
                    if index == BUSY_FLOW_COUNT {
                        flow = open_flow(&client, service).await;
                    }
                    flow.exchange().await.expect("a busy flow broke");
                }
            });
        }
        load
    }

    pub async fn finish(mut self) {
        for mut flow in self.idle_flows {
            (self.tasks).spawn(async move { flow.exchange().await.expect("an idle flow broke") });
        }
        self.is_stopping.store(true, Ordering::Relaxed);
        self.tasks.join_all().await;
    }
}

async fn open_flow(client: &Endpoint, service: SocketAddr) -> Flow {
    let stream = client.connect(service).await.expect("a connection failed");
    Flow::start(stream).await.expect("a new flow broke")
}
