//! What commands say, and a sink that does not take it.

use crate::gridsum;
use gridsum_fixtures::process::{Guarded, expect, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Read, Write};
use std::time::Duration;

/// A pipe that is as full as it would be some time after its reader had stopped.
fn stalled() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(b"\n").is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    poll(Duration::from_secs(60), 50, || holds().then_some(())).expect(what);
}

#[test]
fn a_server_whose_log_is_stalled_serves_and_the_log_follows_later() {
    let ((reader, writer), folder) = (stalled(), tempfile::tempdir().unwrap());
    expect(0, &mut gridsum(&folder, "key anchor anchor.key"));
    // No other test listens at this address.
    let address = std::net::TcpListener::bind("127.76.79.71:0").unwrap().local_addr().unwrap();
    let options = "--key-file anchor.key --data-dir store --listen 127.0.0.1:0";
    let mut command = gridsum(&folder, &format!("anchor {options} --admin-listen {address}"));
    let _anchor = Guarded::start(command.stdout(writer.try_clone().unwrap()).stderr(writer));
    eventually("it serves", || {
        let (Ok(mut socket), mut line) = (std::net::TcpStream::connect(address), [0; 12]) else {
            return false;
        };
        socket.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.1\r\nhost: a\r\n\r\n").unwrap();
        socket.read_exact(&mut line).is_ok() && line == *b"HTTP/1.1 200"
    });
    assert!(BufReader::new(reader).lines().any(|line| line.unwrap().contains("INFO")));
}

#[test]
fn a_server_that_fails_ends_beside_a_stalled_log_and_its_last_words_come_out_of_a_slow_one() {
    let folder = tempfile::tempdir().unwrap();
    let start =
        |writer| Guarded::start(gridsum(&folder, "node --config absent.toml").stderr::<PipeWriter>(writer));
    let ((_never_read, blocked), (mut reader, slow)) = (stalled(), stalled());
    let (mut blocked, mut slow, mut said) = (start(blocked), start(slow), String::new());
    std::thread::sleep(Duration::from_millis(500));
    reader.read_to_string(&mut said).unwrap();
    assert!(said.contains("absent.toml") && slow.0.wait().unwrap().code() == Some(3));
    eventually("it ends", || blocked.0.try_wait().unwrap().is_some());
}

#[test]
fn no_error_shows_a_file_of_secrets_that_is_given_by_mistake_or_the_secrets_of_a_url() {
    let (folder, secret) = (tempfile::tempdir().unwrap(), "5ec2e7".repeat(11));
    let files = [
        format!("gridsum_{secret}\n"),
        format!("{secret}\n"),
        format!("1 = \"{secret}\"\n"),
        format!("threads = \"{secret}\"\n"),
        format!("register = \"https://user:{secret}@host\n"),
        format!("inherit = \"https://user:{secret}@host\"\n"),
    ];
    for text in files {
        std::fs::write(folder.path().join("file"), text).unwrap();
        for command in
            ["node --check --config", "mirror --config", "totals --committee", "backup new --config"]
        {
            let said = expect(3, &mut gridsum(&folder, &format!("{command} file")));
            assert!(said.contains("file") && !said.contains("5ec2e7"), "{said}");
        }
    }
    for (code, command) in
        [(2, "totals https://host/?key="), (2, "totals gridsum_"), (3, "totals --committee gridsum_")]
    {
        assert!(!expect(code, &mut gridsum(&folder, &format!("{command}{secret}"))).contains("5ec2e7"));
    }
    let help =
        expect(0, gridsum(&folder, "gateway --help").env("GRIDSUM_OFFICE", format!("https://a:{secret}@b")));
    assert!(!help.contains("5ec2e7"));
}

#[test]
fn a_token_is_not_added_to_settings_that_have_a_client_of_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let settings = folder.path().join("node.toml");
    for (name, out, code) in [("north", "a", 0), ("south", "b", 0), ("north", "c", 3)] {
        let file = std::fs::File::options().create(true).append(true).open(&settings).unwrap();
        let done = gridsum(&folder, &format!("token {name} --out {out}")).stdout(file).output().unwrap();
        assert_eq!((done.status.code(), folder.path().join(out).exists()), (Some(code), code == 0));
    }
    std::fs::read_to_string(settings).unwrap().parse::<toml::Table>().unwrap();
}
