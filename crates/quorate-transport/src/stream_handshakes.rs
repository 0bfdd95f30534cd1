//! Bounds the catch-up connections that have not authenticated yet, without letting them keep a peer out.

use std::collections::HashMap;
use std::net::{IpAddr, Shutdown, TcpStream};
use std::sync::{Arc, Condvar, Mutex};

const MAX_HANDSHAKE_COUNT: usize = 64;

#[derive(Default)]
pub(crate) struct Handshakes {
    /// Oldest first.
    sockets: Mutex<Vec<(IpAddr, Arc<TcpStream>)>>,
    removal: Condvar,
}

/// Dropping it exempts its socket from eviction.
pub(crate) struct HandshakeEntry(Arc<Handshakes>, Arc<TcpStream>);

impl Handshakes {
    /// If there are too many, it shuts down the oldest socket of the address that has the most, and waits for an entry's end.
    pub fn insert_socket(self: &Arc<Self>, address: IpAddr, socket: Arc<TcpStream>) -> HandshakeEntry {
        let mut sockets = self.sockets.lock().expect("no holder panics");
        while sockets.len() >= MAX_HANDSHAKE_COUNT {
            let mut counts = HashMap::<_, usize>::new();
            sockets.iter().for_each(|(address, _)| *counts.entry(*address).or_default() += 1);
            let (_, evicted) = sockets.iter().rev().max_by_key(|(address, _)| counts[address]).expect("there is one");
            _ = evicted.shutdown(Shutdown::Both);
            sockets = self.removal.wait(sockets).expect("no holder panics");
        }
        sockets.push((address, socket.clone()));
        HandshakeEntry(self.clone(), socket)
    }
}

impl Drop for HandshakeEntry {
    fn drop(&mut self) {
        self.0.sockets.lock().expect("no holder panics").retain(|(_, socket)| !Arc::ptr_eq(socket, &self.1));
        self.0.removal.notify_one();
    }
}
