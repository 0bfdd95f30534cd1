//! `SimulatedConnection` while its route changes and reports errors, in a network namespace of its own.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::FromRawFd;
use std::process::Command;
use std::time::{Duration, Instant};

use quorate_ledger::{LedgerAddresses, SimulatedConnection, SubmissionLink};

const TIMEOUT: Duration = Duration::from_secs(30);
const ISOLATION_VARIABLE: &str = "QUORATE_TEST_IS_ISOLATED";
const LEDGER_ADDRESS: &str = "10.9.0.1:8897";

/// Returns true in the namespace. Otherwise it runs the calling test there.
fn enter_namespace() -> bool {
    if std::env::var_os(ISOLATION_VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/run-isolated"));
    command.arg(std::env::current_exe().unwrap()).args(["--exact", std::thread::current().name().unwrap()]);
    let output = command.env(ISOLATION_VARIABLE, "1").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "output={output:?}");
    false
}

fn run_ip(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success(), "arguments={arguments}");
}

fn connect_to_ledger() -> SimulatedConnection {
    let address = LEDGER_ADDRESS.parse().unwrap();
    SimulatedConnection::connect(LedgerAddresses { submission: address, feed: address }, 0, 0, TIMEOUT, 0).unwrap()
}

fn bind_ledger() -> UdpSocket {
    run_ip("address add 10.9.0.1/32 dev lo");
    let ledger = UdpSocket::bind(LEDGER_ADDRESS).unwrap();
    ledger.set_nonblocking(true).unwrap();
    ledger
}

/// Polls `connection` until `ledger` gets a datagram from `source_ip`, and returns its source.
fn wait_for_datagram(connection: &SimulatedConnection, ledger: &UdpSocket, source_ip: &str) -> SocketAddr {
    let start = Instant::now();
    loop {
        connection.poll_link(&mut |_| {}).unwrap();
        let mut sources = std::iter::from_fn(|| ledger.recv_from(&mut [0; 2048]).ok()).map(|(_, source)| source);
        if let Some(source) = sources.find(|source| source.ip().to_string() == source_ip) {
            return source;
        }
        assert!(start.elapsed() < TIMEOUT, "no datagram from source_ip={source_ip}");
    }
}

#[test]
fn connection_follows_a_late_route_and_a_new_source_address() {
    if enter_namespace() {
        let connection = connect_to_ledger();
        let ledger = bind_ledger();
        wait_for_datagram(&connection, &ledger, "10.9.0.1");
        run_ip("address add 10.9.0.2/32 dev lo");
        run_ip("route replace local 10.9.0.1 dev lo table local src 10.9.0.2");
        wait_for_datagram(&connection, &ledger, "10.9.0.2");
    }
}

#[test]
fn icmp_errors_do_not_fail_the_connection() {
    if enter_namespace() {
        let (ledger, connection) = (bind_ledger(), connect_to_ledger());
        // SAFETY: the call takes no pointers, and the value owns the new descriptor. Only `send_to` is used.
        let router = unsafe { UdpSocket::from_raw_fd(libc::socket(libc::AF_INET, libc::SOCK_RAW, libc::IPPROTO_ICMP)) };
        let source = wait_for_datagram(&connection, &ledger, "10.9.0.1");
        // The codes of "destination unreachable" that give ENOPROTOOPT, EMSGSIZE, EHOSTDOWN and ENONET.
        for code in [2, 4, 7, 8] {
            let icmp_header = [0x0300 + code, 0, 0, 1280];
            let ip_header = [0x4500, 1400, 0, 0x4000, 0x4011, 0, 0x0a09, 1, 0x0a09, 1];
            let mut words = [&icmp_header[..], &ip_header, &[source.port(), 8897, 1380, 0]].concat();
            words[1] = !((words.iter().map(|&word| u32::from(word)).sum::<u32>() % 0xffff) as u16);
            let packet: Vec<u8> = words.into_iter().flat_map(u16::to_be_bytes).collect();
            // A ping would consume the error, so it must arrive while the connection waits for replies.
            std::thread::scope(|scope| {
                let sender = scope.spawn(|| {
                    for _ in 0..20 {
                        router.send_to(&packet, "10.9.0.1:1").unwrap();
                        std::thread::sleep(Duration::from_millis(3));
                    }
                });
                while !sender.is_finished() {
                    wait_for_datagram(&connection, &ledger, "10.9.0.1");
                }
            });
        }
    }
}
