//! The Noise KK handshake: one round trip between two executors that know each other's static key.

use rand::RngCore;
use snow::HandshakeState;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use super::session::Session;
use crate::wire::{Datagram, Descriptor, HandshakeId, WIRE_VERSION};

const NOISE_PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";

/// A handshake that this executor started. Its datagram is sent again unchanged until a response arrives.
pub struct Initiation {
    state: HandshakeState,
    pub handshake_id: HandshakeId,
    pub datagram: Vec<u8>,
}

impl Initiation {
    /// Returns `None`, and stays usable, if `message` fails authentication.
    pub fn finish(&mut self, message: &[u8; 48]) -> Option<Session> {
        self.state.read_message(message, &mut []).ok()?;
        Some(derive_session(&mut self.state))
    }
}

pub struct Handshaker {
    pub secret_key: [u8; 32],
    /// The source of ephemeral keys.
    pub random: Box<dyn RngCore + Send>,
    pub descriptor: Descriptor,
}

impl Handshaker {
    pub fn initiate(&mut self) -> Initiation {
        let descriptor = self.descriptor.to_bytes();
        let mut state = self.build_state(&descriptor, true);
        let message = write_message(&mut state);
        let datagram = Datagram::Initiation { message: &message, descriptor: &descriptor }.to_bytes();
        Initiation { state, handshake_id: get_handshake_id(&message), datagram }
    }

    /// Returns the session and the response datagram, or `None` if the initiation fails authentication.
    pub fn respond(&mut self, initiation: &[u8; 48], remote_descriptor: &[u8]) -> Option<(Session, Vec<u8>)> {
        let mut state = self.build_state(remote_descriptor, false);
        state.read_message(initiation, &mut []).ok()?;
        let message = write_message(&mut state);
        let response = Datagram::Response { handshake_id: &get_handshake_id(initiation), message: &message };
        Some((derive_session(&mut state), response.to_bytes()))
    }

    fn build_state(&mut self, initiator_descriptor: &[u8], is_initiator: bool) -> HandshakeState {
        let prologue = [b"quorate peer link".as_slice(), &[WIRE_VERSION], initiator_descriptor].concat();
        let mut resolver = EphemeralKey([0; 32]);
        self.random.fill_bytes(&mut resolver.0);
        let build = || {
            let builder = snow::Builder::with_resolver(NOISE_PROTOCOL.parse()?, Box::new(resolver))
                .local_private_key(&self.secret_key)?
                .remote_public_key(&self.descriptor.receiver_key)?
                .prologue(&prologue)?;
            if is_initiator { builder.build_initiator() } else { builder.build_responder() }
        };
        build().expect("the Noise parameters are constant and the keys have 32 bytes")
    }
}

/// Gives `snow` its default primitives, and the caller's random bytes for the one ephemeral key of a handshake.
struct EphemeralKey([u8; 32]);

impl Random for EphemeralKey {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), snow::Error> {
        output.copy_from_slice(&self.0);
        Ok(())
    }
}

impl CryptoResolver for EphemeralKey {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Self(self.0)))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

pub fn get_handshake_id(initiation: &[u8; 48]) -> HandshakeId {
    *initiation.first_chunk().expect("a handshake id is shorter than a Noise message")
}

fn write_message(state: &mut HandshakeState) -> [u8; 48] {
    let mut message = [0; 48];
    state.write_message(&[], &mut message).expect("a KK message without payload has 48 bytes");
    message
}

fn derive_session(state: &mut HandshakeState) -> Session {
    let (initiator_key, responder_key) = state.dangerously_get_raw_split();
    let tag = state.get_handshake_hash()[0];
    if state.is_initiator() {
        Session::new(tag, &initiator_key, &responder_key)
    } else {
        Session::new(tag, &responder_key, &initiator_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkSettings;
    use crate::wire::{DataHeader, parse_datagram};

    #[test]
    fn snow_decrypts_a_sealed_datagram_as_a_noise_transport_message() {
        let [mut initiator, mut responder] = [0, 1].map(|side| {
            let settings = LinkSettings::with_insecure_keys(side, 3);
            let random = Box::new(<rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(side as u64));
            Handshaker { secret_key: settings.secret_key, random, descriptor: Descriptor::new(&settings, 1 - side) }
        });
        let mut initiation = initiator.initiate();
        let Some(Datagram::Initiation { message, descriptor }) = parse_datagram(&initiation.datagram) else { panic!() };
        let (mut session, response) = responder.respond(message, descriptor).unwrap();
        initiation.finish(response.last_chunk().unwrap()).unwrap();
        let reference = initiation.state.into_stateless_transport_mode().unwrap();

        let (mut datagram, mut plaintext) = (Vec::new(), [0; 4]);
        session.sent_count = 258;
        session.seal(0, b"vote", 4, &mut datagram);
        let (header, ciphertext) = datagram.split_at(DataHeader::BYTES);
        reference.read_message_with_additional_data(258, header, ciphertext, &mut plaintext).unwrap();
        assert_eq!(&plaintext, b"vote");
    }
}
