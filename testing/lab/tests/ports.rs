//! In a process of its own: a child that another test forks would hold the dropped listener until it execs.

use std::net::{TcpListener, TcpStream};

use quorumwatch_lab::Ports;

#[test]
fn a_reserved_port_refuses_callers_until_a_server_takes_it_and_again_after() {
    let mut ports = Ports::default();
    let address = ports.reserve().unwrap();
    for _ in 0..2 {
        assert!(TcpStream::connect(address).is_err());
        let _server = TcpListener::bind(address).unwrap();
        TcpStream::connect(address).unwrap();
    }
}
