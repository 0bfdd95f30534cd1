//! The QUIC client configuration of Solana's TPU.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quinn::congestion::CubicConfig;
use quinn::crypto::rustls::QuicClientConfig;
use quorate_transaction::MAX_TRANSACTION_BYTES;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

const ALPN_PROTOCOL: &[u8] = b"solana-tpu";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection to a validator that has restarted swallows copies for at most this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// One transaction for each stream that a validator grants to a client without stake.
const INITIAL_WINDOW_BYTES: u64 = 128 * MAX_TRANSACTION_BYTES as u64;

/// `identity_seed` is the Ed25519 key by which a leader looks up the client's stake.
pub(super) fn create_client_config(identity_seed: &[u8; 32]) -> io::Result<quinn::ClientConfig> {
    let identity =
        ::aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(identity_seed).map_err(io::Error::other)?;
    let key = PrivatePkcs8KeyDer::from(identity.to_pkcs8v1().map_err(io::Error::other)?.as_ref().to_vec());
    let certificate = rcgen::KeyPair::try_from(&key)
        .and_then(|key| rcgen::CertificateParams::default().self_signed(&key))
        .map_err(io::Error::other)?;
    let provider = Arc::new(aws_lc_rs::default_provider());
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
