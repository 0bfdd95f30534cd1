//! The emergency stop ends the retransmissions of every transport.

use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use quinn::crypto::rustls::QuicServerConfig;
use quorate_ledger::{EndpointSettings, SendFailure};
use quorate_types::IntentKey;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::net::UdpSocket;
use tokio::sync::Notify;

use crate::fixture::*;
use crate::sending::{KEY, create_transaction, offer_copy};

fn start_leader() -> quinn::Endpoint {
    let identity = rcgen::generate_simple_self_signed([]).unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let builder = rustls::ServerConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut tls = builder.with_single_cert(vec![identity.cert.into()], key.into()).unwrap();
    tls.alpn_protocols = vec![b"solana-tpu".to_vec()];
    let config = quinn::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    quinn::Endpoint::server(config, "127.0.0.1:0".parse().unwrap()).unwrap()
}

#[derive(Default)]
struct Loss {
    is_active: AtomicBool,
    transaction_lost: Notify,
}

/// While `loss` is active, it drops the client's packets that can hold a transaction.
async fn relay_packets(socket: UdpSocket, leader_address: SocketAddr, loss: Arc<Loss>) {
    let (mut buffer, mut client_address) = ([0; 65_536], leader_address);
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await.unwrap();
        if source == leader_address {
            socket.send_to(&buffer[..length], client_address).await.unwrap();
        } else if length > 150 && loss.is_active.load(Ordering::SeqCst) {
            loss.transaction_lost.notify_one();
        } else {
            client_address = source;
            socket.send_to(&buffer[..length], leader_address).await.unwrap();
        }
    }
}

#[test]
fn stop_resets_a_stream_whose_packet_was_lost() {
    let (runtime, loss) = (create_runtime(), Arc::<Loss>::default());
    let leader = runtime.block_on(async { start_leader() });
    let relay = runtime.block_on(UdpSocket::bind("127.0.0.1:0")).unwrap();
    let fixture = Fixture::start_with(|settings| settings.tpu_identity_seed = Some([1; 32]));
    fixture.chain.lock().leader_address = Some(relay.local_addr().unwrap());
    runtime.spawn(relay_packets(relay, leader.local_addr().unwrap(), Arc::clone(&loss)));
    let connection = runtime.block_on(async { leader.accept().await.unwrap().await.unwrap() });
    let read_stream = || {
        let read = async { connection.accept_uni().await.unwrap().read_to_end(2_000).await };
        runtime.block_on(async { tokio::time::timeout(TIMEOUT, read).await }).expect("no stream or reset has arrived")
    };
    wait_until(|| fixture.poll_link().unwrap().accepts_submissions);

    loss.is_active.store(true, Ordering::SeqCst);
    assert_eq!(offer_copy(&fixture, KEY, &create_transaction(1, WATCHED, &[]), 0), None);
    runtime.block_on(loss.transaction_lost.notified());
    fixture.connection.set_stopped(true);
    // The reset follows any packet that was queued before the stop, so the loss lasts until it has arrived.
    assert!(matches!(read_stream(), Err(quinn::ReadToEndError::Read(quinn::ReadError::Reset(_)))));
    loss.is_active.store(false, Ordering::SeqCst);

    let (key, bytes) = (IntentKey([6; 16]), create_transaction(2, WATCHED, &[]));
    assert_eq!(offer_copy(&fixture, key, &bytes, 0), Some(SendFailure::NoConnection));
    fixture.connection.set_stopped(false);
    assert_eq!(offer_copy(&fixture, key, &bytes, 0), None);
    let mut results = std::iter::repeat_with(read_stream).flatten();
    assert_eq!(results.next(), Some(bytes));
}

#[test]
fn abandoned_request_resets_its_connection_so_that_the_kernel_retransmits_nothing() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let endpoint = EndpointSettings { url, ..EndpointSettings::default() };
    let fixture = Fixture::start_with(|settings| settings.send_endpoints = vec![endpoint]);
    // The other connections are those of probes.
    let mut stream = loop {
        offer_copy(&fixture, KEY, &create_transaction(1, WATCHED, &[]), 0);
        let (mut stream, mut buffer) = (listener.accept().unwrap().0, [0; 4_096]);
        let length = stream.read(&mut buffer).unwrap_or(0);
        if String::from_utf8_lossy(&buffer[..length]).contains("sendTransaction") {
            break stream;
        }
    };
    fixture.connection.set_stopped(true);
    // The client shuts the connection down before it closes it, so a read can end before the reset arrives.
    let result = stream.read_to_end(&mut Vec::new());
    if result.is_ok() {
        wait_until(|| stream.take_error().unwrap().is_some());
    }
    assert!(result.is_ok() || result.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset));
}
