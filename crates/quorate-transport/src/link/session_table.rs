//! The sessions of one link, and the choice of the one to send on.
//!
//! A session is *confirmed* once the peer has proved that it holds the keys. An initiation can be a replay, so the
//! session that it creates never evicts a confirmed one. No session expires, so traffic resumes without a handshake
//! when a partition heals.

use std::collections::VecDeque;

use super::session::Session;
use crate::wire::HandshakeId;

/// Both sides may initiate at once while datagrams of the previous session are in flight.
const MAX_CONFIRMED_COUNT: usize = 4;
const MAX_UNCONFIRMED_COUNT: usize = 2;

/// An initiation after this much silence is taken as a restart, and data follows the response without waiting for the
/// confirmation. That saves the restarted peer one round trip.
const RESTART_SILENCE_US: u64 = 50_000;

struct UnconfirmedSession {
    session: Session,
    handshake_id: HandshakeId,
    response: Vec<u8>,
    initiated_us: u64,
}

/// Both lists have the newest session first.
#[derive(Default)]
pub struct SessionTable {
    confirmed: VecDeque<Session>,
    unconfirmed: VecDeque<UnconfirmedSession>,
}

impl SessionTable {
    pub fn is_empty(&self) -> bool {
        self.confirmed.is_empty() && self.unconfirmed.is_empty()
    }

    pub fn add_confirmed(&mut self, session: Session) {
        self.confirmed.push_front(session);
        self.confirmed.truncate(MAX_CONFIRMED_COUNT);
    }

    pub fn add_unconfirmed(&mut self, now_us: u64, session: Session, handshake_id: HandshakeId, response: Vec<u8>) {
        self.unconfirmed.push_front(UnconfirmedSession { session, handshake_id, response, initiated_us: now_us });
        self.unconfirmed.truncate(MAX_UNCONFIRMED_COUNT);
    }

    /// Returns the response to an initiation that arrived before, and records that it arrived again.
    pub fn repeat_response(&mut self, now_us: u64, handshake_id: HandshakeId) -> Option<&[u8]> {
        let entry = self.unconfirmed.iter_mut().find(|entry| entry.handshake_id == handshake_id)?;
        entry.initiated_us = now_us;
        Some(&entry.response)
    }

    /// Returns all sessions, the confirmed ones first.
    pub fn get_sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        self.confirmed.iter_mut().chain(self.unconfirmed.iter_mut().map(|entry| &mut entry.session))
    }

    /// Confirms the session at `index` of [`Self::get_sessions`]. Returns whether it was unconfirmed.
    pub fn confirm(&mut self, index: usize) -> bool {
        let entry = index.checked_sub(self.confirmed.len()).and_then(|index| self.unconfirmed.remove(index));
        entry.map(|entry| self.add_confirmed(entry.session)).is_some()
    }

    pub fn select_send_session(&mut self, now_us: u64, last_received_us: Option<u64>) -> Option<&mut Session> {
        let is_restart = |entry: &&mut UnconfirmedSession| {
            last_received_us
                .is_none_or(|time_us| time_us < entry.initiated_us && now_us >= time_us + RESTART_SILENCE_US)
        };
        self.unconfirmed.front_mut().filter(is_restart).map(|entry| &mut entry.session).or(self.confirmed.front_mut())
    }
}
