//! The keys and sequence numbers that one handshake establishes.
//!
//! Datagrams are Noise transport messages with explicit nonces and the header as associated data. `snow` derives the
//! keys; AES-GCM comes from `aws-lc-rs`, which uses the processor's vector instructions and encrypts in place.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use super::reassembly::Reassembly;
use super::window::ReceiveWindow;
use crate::wire::DataHeader;

pub struct Session {
    /// Selects the session among the few of one link. Two may share it; both are then tried.
    pub tag: u8,
    pub sent_count: u64,
    pub window: ReceiveWindow,
    pub reassembly: Reassembly,
    /// The sequence of the newest report.
    pub newest_report: Option<u64>,
    send_key: LessSafeKey,
    receive_key: LessSafeKey,
}

impl Session {
    pub fn new(tag: u8, send_key: &[u8; 32], receive_key: &[u8; 32]) -> Self {
        let expand_key = |key| LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes"));
        Self {
            tag,
            sent_count: 0,
            window: ReceiveWindow::default(),
            reassembly: Reassembly::default(),
            newest_report: None,
            send_key: expand_key(send_key),
            receive_key: expand_key(receive_key),
        }
    }

    /// Appends one datagram to `output`: `frames`, padded with zeros to `padded_length` and encrypted.
    pub fn seal(&mut self, timestamp: u16, frames: &[u8], padded_length: usize, output: &mut Vec<u8>) {
        let sequence = self.sent_count;
        self.sent_count += 1;
        let truncated_sequence = (sequence % (1 << DataHeader::SEQUENCE_BITS)) as u32;
        let header = DataHeader { is_copy: false, session_tag: self.tag, truncated_sequence, timestamp }.to_bytes();
        output.extend_from_slice(&header);
        let start = output.len();
        output.extend_from_slice(frames);
        output.resize(start + padded_length, 0);
        let tag = self.send_key.seal_in_place_separate_tag(to_nonce(sequence), Aad::from(header), &mut output[start..]);
        output.extend_from_slice(tag.expect("a datagram is within AES-GCM's length limit").as_ref());
    }

    /// Decrypts `ciphertext` into `plaintext`. Returns whether it is authentic.
    pub fn open(&self, header: DataHeader, sequence: u64, ciphertext: &[u8], plaintext: &mut Vec<u8>) -> bool {
        let (ciphertext, tag) = ciphertext.split_at(ciphertext.len() - DataHeader::TAG_BYTES);
        plaintext.resize(ciphertext.len(), 0);
        let associated_data = Aad::from(DataHeader { is_copy: false, ..header }.to_bytes());
        self.receive_key.open_separate_gather(to_nonce(sequence), associated_data, ciphertext, tag, plaintext).is_ok()
    }
}

/// Noise's nonce for AES-GCM: 32 zero bits, then the big-endian counter.
fn to_nonce(sequence: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
