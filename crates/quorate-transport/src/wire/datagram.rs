//! The three kinds of a link's datagrams. The first bytes 0x03 and 0x04 belong to the socket's probes of the MTU.
//!
//! ```text
//! initiation: 0x01, version, Noise message 1 (48), descriptor
//! response:   0x02, version, handshake id (8), Noise message 2 (48)
//! data:       0b1000_000c, session tag, sequence (3), timestamp (2), encrypted frames, AES-GCM tag (16)
//! ```
//!
//! `c` marks the second copy of a datagram. The copies are otherwise equal, so `c` is not authenticated; it feeds only
//! the loss statistics. The handshake fixes the version of a session's data.

pub const WIRE_VERSION: u8 = 3;

const INITIATION: u8 = 1;
const RESPONSE: u8 = 2;
const DATA: u8 = 0x80;
const COPY_FLAG: u8 = 1;

/// An ephemeral public key and the tag of an empty payload.
type NoiseMessage = [u8; 48];

/// The first bytes of the initiator's ephemeral key. A response that lacks them costs no cryptography.
pub type HandshakeId = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    pub is_copy: bool,
    pub session_tag: u8,
    /// The low [`Self::SEQUENCE_BITS`] of the sequence number.
    pub truncated_sequence: u32,
    /// The send time, as [`Self::to_timestamp`] gives it.
    pub timestamp: u16,
}

impl DataHeader {
    pub const BYTES: usize = 7;
    pub const TAG_BYTES: usize = 16;
    pub const SEQUENCE_BITS: u32 = 24;
    /// A timestamp wraps around after 8.4 s.
    pub const TIMESTAMP_UNIT_US: u64 = 128;

    pub fn to_timestamp(time_us: u64) -> u16 {
        (time_us / Self::TIMESTAMP_UNIT_US) as u16
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [_, high, middle, low] = self.truncated_sequence.to_be_bytes();
        let [time_high, time_low] = self.timestamp.to_be_bytes();
        [DATA | (u8::from(self.is_copy) * COPY_FLAG), self.session_tag, high, middle, low, time_high, time_low]
    }

    /// Turns a sealed data datagram into its second copy.
    pub fn mark_as_copy(datagram: &mut [u8]) {
        datagram[0] |= COPY_FLAG;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram<'a> {
    Initiation {
        message: &'a NoiseMessage,
        descriptor: &'a [u8],
    },
    Response {
        handshake_id: &'a HandshakeId,
        message: &'a NoiseMessage,
    },
    Data {
        header: DataHeader,
        ciphertext: &'a [u8],
    },
    /// An initiation in a format that this build does not know.
    OtherVersion(u8),
}

impl Datagram<'_> {
    pub fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Initiation { message, descriptor } => [&[INITIATION, WIRE_VERSION][..], message, descriptor].concat(),
            Self::Response { handshake_id, message } => [&[RESPONSE, WIRE_VERSION][..], handshake_id, message].concat(),
            Self::Data { header, ciphertext } => [&header.to_bytes(), ciphertext].concat(),
            Self::OtherVersion(version) => vec![INITIATION, version],
        }
    }
}

/// Returns `None` for a malformed datagram.
pub fn parse_datagram(bytes: &[u8]) -> Option<Datagram<'_>> {
    match *bytes {
        [INITIATION, WIRE_VERSION, ref rest @ ..] => {
            let (message, descriptor) = rest.split_first_chunk()?;
            Some(Datagram::Initiation { message, descriptor })
        }
        [INITIATION, version, ..] => Some(Datagram::OtherVersion(version)),
        [RESPONSE, WIRE_VERSION, ref rest @ ..] => {
            let (handshake_id, message) = rest.split_first_chunk()?;
            Some(Datagram::Response { handshake_id, message: message.try_into().ok()? })
        }
        [flags, session_tag, high, middle, low, time_high, time_low, ref ciphertext @ ..]
            if flags & !COPY_FLAG == DATA && ciphertext.len() >= DataHeader::TAG_BYTES =>
        {
            let header = DataHeader {
                is_copy: flags & COPY_FLAG != 0,
                timestamp: u16::from_be_bytes([time_high, time_low]),
                session_tag,
                truncated_sequence: u32::from_be_bytes([0, high, middle, low]),
            };
            Some(Datagram::Data { header, ciphertext })
        }
        _ => None,
    }
}
