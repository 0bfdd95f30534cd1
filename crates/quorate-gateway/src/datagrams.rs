//! Receives backups over UDP. The socket never sends, so it cannot amplify or reflect traffic.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_api::proto::Hello;
use quorate_api::{DATAGRAM_KEY_BYTES, DatagramHeader, DatagramKey, MAX_DATAGRAM_BYTES};
use socket2::SockRef;
use tokio::net::UdpSocket;

use crate::backups::BackupSession;
use crate::service::Service;

/// The kernel limits it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
/// The thread serves its connections after this many datagrams.
const MAX_BATCH_DATAGRAM_COUNT: usize = 64;
/// A datagram may be discarded if one that was sent this much later has overtaken it.
const REPLAY_WINDOW_LENGTH: usize = 256;

/// The keys of the open streams, by session id.
#[derive(Clone, Default)]
pub(crate) struct DatagramSessions(Arc<Mutex<HashMap<u32, Session>>>);

struct Session {
    key: DatagramKey,
    backups: Arc<BackupSession>,
    /// At each index: the highest accepted sequence number with that remainder.
    accepted_sequences: Box<[u64; REPLAY_WINDOW_LENGTH]>,
    highest_sequence: u64,
}

impl DatagramSessions {
    /// Returns the part of a stream's first message that lets its client send datagrams.
    pub fn open_session(&self, backups: Arc<BackupSession>) -> Hello {
        let mut key_bytes = vec![0; DATAGRAM_KEY_BYTES];
        aws_lc_rs::rand::fill(&mut key_bytes).expect("the system has a source of randomness");
        let key = DatagramKey::from_bytes(&key_bytes).expect("the key has the required length");
        let mut sessions = self.0.lock();
        let mut session_ids = std::iter::repeat_with(rand::random);
        let session_id = session_ids.find(|id| !sessions.contains_key(id)).expect("the iterator never ends");
        let accepted_sequences = Box::new([0; REPLAY_WINDOW_LENGTH]);
        sessions.insert(session_id, Session { key, backups, accepted_sequences, highest_sequence: 0 });
        Hello { datagram_session_id: session_id, datagram_key: key_bytes.into(), ..Hello::default() }
    }

    pub fn close_session(&self, session_id: u32) {
        self.0.lock().remove(&session_id);
    }

    pub fn get_highest_sequence(&self, session_id: u32) -> u64 {
        self.0.lock().get(&session_id).map_or(0, |session| session.highest_sequence)
    }

    /// Stages the backups of `datagram`. Returns `None` unless it is authentic and new.
    fn accept_datagram(&self, datagram: &mut [u8]) -> Option<()> {
        let DatagramHeader { session_id, sequence } = DatagramHeader::parse(datagram)?;
        let mut sessions = self.0.lock();
        let session = sessions.get_mut(&session_id)?;
        let accepted_sequence = &mut session.accepted_sequences[sequence as usize % REPLAY_WINDOW_LENGTH];
        if sequence <= *accepted_sequence {
            return None;
        }
        let batch = session.key.open_batch(datagram)?;
        *accepted_sequence = sequence;
        session.highest_sequence = session.highest_sequence.max(sequence);
        session.backups.stage_backups(batch.backups);
        Some(())
    }
}

pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}

pub(crate) async fn receive_datagrams(socket: UdpSocket, service: Arc<Service>, sessions: DatagramSessions) {
    // A longer datagram is truncated, and so fails its authentication.
    let mut buffer = [0; MAX_DATAGRAM_BYTES];
    while socket.readable().await.is_ok() {
        let mut receive_datagram = || {
            let byte_count = socket.try_recv(&mut buffer).ok()?;
            if sessions.accept_datagram(&mut buffer[..byte_count]).is_none() {
                service.metrics.discarded_datagram_count.inc();
            }
            Some(())
        };
        // A yield polls the sockets again, so an unconditional one would keep the thread from ending its pass.
        if (0..MAX_BATCH_DATAGRAM_COUNT).all(|_| receive_datagram().is_some()) {
            tokio::task::yield_now().await;
        }
    }
}
