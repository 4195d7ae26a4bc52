//! Sends standard input to a service address, and writes the response to standard output.
//!
//! With `pumice up` running:
//! `echo hello | cargo run --example pipe -- DIRECTORY/client.toml 192.0.2.1:80`

use std::time::Duration;

use pumice::{Endpoint, EndpointConfig};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, path, destination] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: pipe ENDPOINT_FILE ADDRESS".into());
    };
    let endpoint = Endpoint::start(EndpointConfig::load(path.as_ref())?).await?;
    let mut stream = endpoint.connect(destination.parse()?).await?;
    let mut terminal = tokio::io::join(tokio::io::stdin(), tokio::io::stdout());
    tokio::io::copy_bidirectional(&mut terminal, &mut stream).await?;
    drop(stream);
    endpoint.close(Duration::from_secs(5)).await?;
    Ok(())
}
