//! The exit status of `reload` after a gateway has confirmed it.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixListener;
use std::path::Path;

use crate::{create_cluster_directory, expect_exit};

/// Confirms every reload on `admin.sock`.
fn start_admin_mock(directory: &Path) {
    let listener = UnixListener::bind(directory.join("admin.sock")).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let (status, body) = match lines.next().unwrap().starts_with("POST /reload ") {
                true => (
                    "200 OK",
                    r#"{"changed_keys":[],"restart_keys":[],"sealing_key_id":1,"key_ids":[1]}"#,
                ),
                false => ("404 Not Found", ""),
            };
            lines.find(String::is_empty);
            let length = body.len();
            let response = format!("HTTP/1.1 {status}\r\ncontent-length: {length}\r\n\r\n{body}");
            (&stream).write_all(response.as_bytes()).unwrap();
            // The client closes the connection, so that it never meets a reset.
            lines.for_each(drop);
        }
    });
}

/// Status 2 says that nothing has changed.
#[test]
fn confirmed_reload_never_exits_with_2() {
    let directory = create_cluster_directory();
    let path = directory.path();
    start_admin_mock(path);
    let text = "admin = 'unix:admin.sock'\nrevoked_endpoint = [2]";
    fs::write(path.join("a.toml"), text).unwrap();
    expect_exit(path, "reload --config a.toml", 1, "revoked_endpoint");
}
