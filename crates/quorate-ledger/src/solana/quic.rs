//! The QUIC client configuration of Solana's TPU. It is that of agave's own client, against which every validator is
//! tested, except for a shorter idle timeout.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ::aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use quinn::congestion::CubicConfig;
use quinn::crypto::rustls::QuicClientConfig;
use quorate_transaction::MAX_TRANSACTION_BYTES;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

const ALPN_PROTOCOL: &[u8] = b"solana-tpu";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection to a validator that has restarted swallows copies for at most this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// One transaction for each stream that a validator grants to a client without stake.
const INITIAL_WINDOW_BYTES: u64 = 128 * MAX_TRANSACTION_BYTES as u64;

/// Returns a DER value of under 256 bytes.
fn encode_value(tag: u8, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    let length = u8::try_from(content.len()).expect("a certificate has 249 bytes");
    [if length < 0x80 { vec![tag, length] } else { vec![tag, 0x81, length] }, content].concat()
}

/// Returns the X.509 certificate of Solana's clients, in which only `public_key` varies and the signature is a dummy.
/// Frankendancer and older Firedancer leaders compare the other bytes with a template, and reject any other form.
fn encode_certificate(public_key: &[u8]) -> Vec<u8> {
    let sequence = |parts: &[&[u8]]| encode_value(0x30, parts);
    let identifier = |bytes: &[u8]| encode_value(0x06, &[bytes]);
    let bit_string = |bytes: &[u8]| encode_value(0x03, &[&[0], bytes]);
    let critical_extension = |number: u8, value: &[u8]| {
        sequence(&[&identifier(&[0x55, 0x1d, number]), &encode_value(0x01, &[&[0xff]]), &encode_value(0x04, &[value])])
    };
    let ed25519 = sequence(&[&identifier(&[0x2b, 0x65, 0x70])]);
    let version = encode_value(0xa0, &[&encode_value(0x02, &[&[2]])]);
    let serial_number = encode_value(0x02, &[&[1; 8]]);
    let common_name = sequence(&[&identifier(&[0x55, 0x04, 0x03]), &encode_value(0x0c, &[b"Solana node"])]);
    let issuer = sequence(&[&encode_value(0x31, &[&common_name])]);
    let validity = sequence(&[&encode_value(0x17, &[b"700101000000Z"]), &encode_value(0x18, &[b"40960101000000Z"])]);
    let (subject, key_info) = (sequence(&[]), sequence(&[&ed25519, &bit_string(public_key)]));
    let alternative_name = critical_extension(17, &sequence(&[&encode_value(0x82, &[b"localhost"])]));
    let basic_constraints = critical_extension(19, &sequence(&[]));
    let extensions = encode_value(0xa3, &[&sequence(&[&alternative_name, &basic_constraints])]);
    let body = sequence(&[&version, &serial_number, &ed25519, &issuer, &validity, &subject, &key_info, &extensions]);
    sequence(&[&body, &ed25519, &bit_string(&[0xff; 64])])
}

/// `identity_seed` is the Ed25519 key by which a leader looks up the client's stake.
pub(super) fn create_client_config(identity_seed: &[u8; 32]) -> io::Result<quinn::ClientConfig> {
    let identity = Ed25519KeyPair::from_seed_unchecked(identity_seed).map_err(io::Error::other)?;
    let key = PrivatePkcs8KeyDer::from(identity.to_pkcs8v1().map_err(io::Error::other)?.as_ref().to_vec());
    let certificate = encode_certificate(identity.public_key().as_ref());
    let provider =
        Arc::new(CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::X25519], ..aws_lc_rs::default_provider() });
    let verifier = Arc::new(SelfSignedVerifier(provider.signature_verification_algorithms));
    let mut tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_auth_cert(vec![certificate.into()], key.into())
        .map_err(io::Error::other)?;
    tls.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
    let mut congestion = CubicConfig::default();
    congestion.initial_window(INITIAL_WINDOW_BYTES);
    let mut transport = quinn::TransportConfig::default();
    transport
        .keep_alive_interval(Some(KEEP_ALIVE_INTERVAL))
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into().map_err(io::Error::other)?))
        .datagram_receive_buffer_size(None)
        .send_fairness(false)
        .congestion_controller_factory(Arc::new(congestion));
    let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).map_err(io::Error::other)?));
    config.transport_config(Arc::new(transport));
    Ok(config)
}

/// Accepts any certificate whose key signs the handshake, as Solana's clients do. A TPU's certificate has no issuer, and
/// a relay in front of a leader has a key of its own.
#[derive(Debug)]
struct SelfSignedVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for SelfSignedVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use ::aws_lc_rs::digest::{SHA256, digest};

    /// The digest is that of `new_dummy_x509_certificate` in solana-tls-utils 4.2.2, for the same public key.
    #[test]
    fn certificate_equals_that_of_agave() {
        let certificate = super::encode_certificate(&[7; 32]);
        assert_eq!(certificate.len(), 249);
        assert_eq!(
            hex::encode(digest(&SHA256, &certificate)),
            "6880ab8f2169fba6b0d9c345712509158111dcc717ee7be41134ae77b76a333e"
        );
    }
}
