//! A backend of the service `web` that echoes every connection.
//!
//! With `pumice up` running: `cargo run --example echo_backend -- DIRECTORY/backend.toml`

use pumice::{DEFAULT_WEIGHT, Endpoint, EndpointConfig};
use tokio::io::AsyncWriteExt;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::args()
        .nth(1)
        .ok_or("usage: echo_backend ENDPOINT_FILE")?;
    let endpoint = Endpoint::start(EndpointConfig::load(path.as_ref())?).await?;
    let mut listener = endpoint.listen_service("web", DEFAULT_WEIGHT)?;
    loop {
        let stream = listener.accept().await?;
        tokio::spawn(async move {
            let client = stream.client_address();
            let (mut reader, mut writer) = stream.into_split();
            let echo = async {
                let byte_count = tokio::io::copy(&mut reader, &mut writer).await?;
                writer.shutdown().await.map(|()| byte_count)
            };
            match echo.await {
                Ok(byte_count) => println!("{client}: echoed {byte_count} bytes"),
                Err(error) => println!("{client}: {error}"),
            }
        });
    }
}
