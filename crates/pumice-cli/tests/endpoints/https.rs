//! The library's example with hyper and rustls, and curl as its client.

#[allow(dead_code, reason = "the example's main function")]
#[path = "../../../pumice/examples/https_backend.rs"]
mod example;

use std::process::Command;

use pumice_testbed::{Process, check_requirements, wait_for_value};

use crate::echo::create_runtime;
use crate::fixture::*;

#[test]
fn curl_fetches_a_page_from_the_https_example() {
    if !check_requirements(&["curl", "openssl"]) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let arguments = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 \
                     -out certificate.pem -keyout key.pem";
    Process::spawn(
        Command::new("openssl")
            .args(arguments.split(' '))
            .current_dir(&directory),
    )
    .wait_for_success();
    let [certificate_path, key_path] =
        ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let credential = fixture.issue_credential();
    let config = fixture.create_config(Some(&credential));
    runtime.spawn(async move { example::run_backend(config, &certificate_path, &key_path).await });

    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let mut curl = Command::new("curl");
    curl.args([
        "--noproxy",
        "*",
        "--max-time",
        "10",
        "--cacert",
        "certificate.pem",
    ]);
    curl.arg(format!("https://{proxy}/"))
        .current_dir(&directory);
    let output = wait_for_value("a response", || {
        curl.output().ok().filter(|output| output.status.success())
    });
    assert!(output.stdout.starts_with(b"hello, 127.0.0.1:"));
}
