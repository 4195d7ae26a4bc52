//! A download through the proxy pair while every gateway is killed and replaced in turn.

use std::fs::File;
use std::io::{self, Read};
use std::process::{Command, Stdio};

use pumice_testbed::{Process, wait_for_value};

use crate::fixture::*;

const GATEWAY_COUNT: usize = 3;

/// Reads `length` bytes and the end of `download`, and returns their checksum. After each part,
/// one gateway is killed while the next part flows. Two rounds leave none of the originals and none
/// of their first replacements.
fn hash_during_replacements(
    fixture: &mut Fixture,
    download: impl Read + Send,
    length: u64,
) -> blake3::Hash {
    let replacement_count = 2 * GATEWAY_COUNT;
    let part_length = length / (replacement_count as u64 + 2);
    let (mut download, mut hasher) = (download, blake3::Hasher::new());
    let mut read_part =
        |length| io::copy(&mut download.by_ref().take(length), &mut hasher).unwrap();
    let mut total_length = read_part(part_length);
    for index in 0..replacement_count {
        total_length += std::thread::scope(|scope| {
            let reader = scope.spawn(|| read_part(part_length));
            fixture.replace_gateway(index);
            reader.join().unwrap()
        });
    }
    assert_eq!(total_length + read_part(u64::MAX), length);
    hasher.finalize()
}

fn hash_content(length: u64) -> blake3::Hash {
    blake3::Hasher::new()
        .update_reader(generate_bytes("content").take(length))
        .unwrap()
        .finalize()
}

#[test]
fn download_survives_the_replacement_of_every_gateway() {
    // Each of the 8 parts is as large as the buffers between the two proxies' local sockets.
    const LENGTH: u64 = 128 << 20;
    let (mut fixture, server) = (Fixture::start(GATEWAY_COUNT), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, mut accepted) = server.open_connection(proxy);
    std::thread::spawn(move || {
        io::copy(&mut generate_bytes("content").take(LENGTH), &mut accepted)
    });
    assert_eq!(
        hash_during_replacements(&mut fixture, client, LENGTH),
        hash_content(LENGTH)
    );
}

#[test]
#[ignore = "needs curl, python3 and 1 GiB of temporary disk space"]
fn curl_downloads_one_gibibyte_while_every_gateway_is_replaced() {
    const LENGTH: u64 = 1 << 30;
    let mut fixture = Fixture::start(GATEWAY_COUNT);
    let root = tempfile::tempdir().unwrap();
    let mut file = File::create(root.path().join("content")).unwrap();
    io::copy(&mut generate_bytes("content").take(LENGTH), &mut file).unwrap();
    let arguments = ["-u", "-m", "http.server", "--bind", "127.0.0.1", "0"];
    let http_server = Process::spawn(Command::new("python3").args(arguments).current_dir(&root));
    let banner = http_server.wait_for_line("(http://");
    let _serve = fixture.spawn_serve(banner.split('/').next().unwrap().parse().unwrap(), "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);

    let create_curl = |path: &str| {
        let mut command = Command::new("curl");
        command.args([
            "--silent",
            "--show-error",
            "--fail",
            "--noproxy",
            "*",
            "--max-time",
            "300",
        ]);
        command.arg(format!("http://{proxy}/{path}"));
        command
    };
    wait_for_value("the backend", || {
        create_curl("")
            .output()
            .unwrap()
            .status
            .success()
            .then_some(())
    });
    let mut curl = create_curl("content")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let checksum = hash_during_replacements(&mut fixture, curl.stdout.take().unwrap(), LENGTH);
    assert!(curl.wait().unwrap().success());
    assert_eq!(checksum, hash_content(LENGTH));
    assert_eq!(http_server.read_output().matches("GET /content").count(), 1);
}
