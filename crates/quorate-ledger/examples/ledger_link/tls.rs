//! The alternative: one TLS connection, tuned to queue as little as TCP permits.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned};
use socket2::{Domain, SockRef, Socket, Type};

use crate::link::{LOCAL_ADDRESS, REMOTE_ADDRESS};
use crate::{Run, TRANSACTION};

const TAG_BYTES: usize = 16;
/// A write blocks while more than this is unsent, so a backlog waits where its deadline is still checked.
const UNSENT_LIMIT_BYTES: u32 = 16 << 10;
const MAX_BATCH_SIZE: usize = 12;

pub struct Connection {
    client: StreamOwned<ClientConnection, TcpStream>,
    server: StreamOwned<ServerConnection, TcpStream>,
}

pub fn connect(congestion_control: Option<&str>) -> Result<Connection> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let identity = rcgen::generate_simple_self_signed(["ledger".to_owned()])?;
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let server_config = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![identity.cert.der().clone()], key)?;
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let client_config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();

    let listener = TcpListener::bind((LOCAL_ADDRESS, 0))?;
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    if let Some(name) = congestion_control {
        socket.set_tcp_congestion(name.as_bytes())?;
    }
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(UNSENT_LIMIT_BYTES)?;
    socket.connect(&std::net::SocketAddr::from((REMOTE_ADDRESS, listener.local_addr()?.port())).into())?;
    let mut client =
        StreamOwned::new(ClientConnection::new(Arc::new(client_config), "ledger".try_into()?)?, socket.into());
    let mut server = StreamOwned::new(ServerConnection::new(Arc::new(server_config))?, listener.accept()?.0);
    std::thread::scope(|scope| {
        let handshake = scope.spawn(|| server.conn.complete_io(&mut server.sock));
        client.conn.complete_io(&mut client.sock).and(handshake.join().unwrap())
    })?;
    Ok(Connection { client, server })
}

/// Sends no receipts, which favors TCP: its own acknowledgements drive the retransmissions.
pub fn run_transport(Connection { mut client, mut server }: Connection, run: &Run) -> Result<()> {
    let sockets = [client.sock.try_clone()?, server.sock.try_clone()?];
    std::thread::scope(|scope| {
        scope.spawn(move || {
            let mut message = [0; TAG_BYTES + TRANSACTION.len()];
            while server.read_exact(&mut message).is_ok() {
                run.record_arrival(u128::from_le_bytes(*message.first_chunk().unwrap()) as usize);
            }
        });
        scope.spawn(move || send_submissions(&mut client, run));
        while !run.is_finished() {
            std::thread::sleep(Duration::from_millis(10));
        }
        for socket in &sockets {
            SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
            socket.shutdown(Shutdown::Both)?;
        }
        Ok(())
    })
}

fn send_submissions(client: &mut impl Write, run: &Run) -> std::io::Result<()> {
    let mut next_index = 0;
    while next_index < run.get_transaction_count() {
        let end_index = run.count_due_transactions().min(next_index + MAX_BATCH_SIZE);
        if end_index == next_index {
            std::thread::sleep(Duration::from_micros(50));
        }
        let mut bytes = Vec::new();
        for index in (next_index..end_index).filter(|&index| run.get_time_us() <= run.get_deadline_us(index)) {
            bytes.extend_from_slice(&(index as u128).to_le_bytes());
            bytes.extend_from_slice(&TRANSACTION);
        }
        client.write_all(&bytes)?;
        client.flush()?;
        next_index = end_index;
    }
    Ok(())
}
