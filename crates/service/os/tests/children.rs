//! A child holds a copy of every socket until it has become its program. So this test has a process to itself.
#![allow(clippy::unwrap_used)]

use gridsum_os::udp::Socket;
use std::process::Command;

#[test]
fn a_child_that_is_starting_keeps_no_port_from_its_parent() {
    let children = std::thread::spawn(|| (0..500).all(|_| Command::new("true").status().unwrap().success()));
    while !children.is_finished() {
        Socket::bind_many("127.0.0.1:0".parse().unwrap(), 2).unwrap();
    }
    assert!(children.join().unwrap());
}
