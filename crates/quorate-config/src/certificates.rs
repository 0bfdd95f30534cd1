//! The cluster's certificate authority and the executors' TLS identities.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

use aws_lc_rs::hmac;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, NameConstraints, SigningKey,
};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, WithPath};
use crate::files::{read_secret_text, read_text};
use crate::keys::{PublicKey, generate_secret_bytes};
use crate::tokens::Token;

const PEM_END: &str = "-----END CERTIFICATE-----";
const MACHINE_NAME_SUFFIX: &str = ".machine.quorate.invalid";

/// The SHA-256 of a DER certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateHash(#[serde(with = "hex")] pub [u8; 32]);

impl CertificateHash {
    pub fn from_certificate(certificate: &CertificateDer) -> Self {
        Self(Sha256::digest(certificate).into())
    }
}

/// A certificate chain with its private key. `Debug` omits the key.
pub struct TlsIdentity {
    pub certificate_chain: Vec<CertificateDer<'static>>,
    pub private_key: PrivateKeyDer<'static>,
}

impl TlsIdentity {
    /// A name in every executor's certificate. Peers tell executors apart by certificate hash.
    pub const PEER_SERVER_NAME: &str = quorate_api::config::public_document::EXECUTOR_SERVER_NAME;

    /// Reads two PEM files. Refuses a key file that other users can access, or that belongs to another certificate.
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Self, ConfigError> {
        let private_key = PrivateKeyDer::from_pem_slice(read_secret_text(key_path)?.as_bytes())
            .map_err(|_| ConfigError::from_message("expected a private key in PEM format"))
            .with_path(key_path)?;
        let certificate_chain = load_certificates(certificate_path)?;
        if let Err(error) =
            CertifiedKey::from_der(certificate_chain.clone(), private_key.clone_key(), &default_provider())
        {
            let message = format_args!("expected the key of the certificate {}: {error}", certificate_path.display());
            return Err(ConfigError::from_message(message)).with_path(key_path);
        }
        Ok(Self { certificate_chain, private_key })
    }
}

impl fmt::Debug for TlsIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsIdentity").finish_non_exhaustive()
    }
}

pub(crate) fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(read_text(path)?.as_bytes()).collect();
    let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
    certificates.ok_or_else(|| ConfigError::from_message("expected certificates in PEM format")).with_path(path)
}

fn parse_authorities(ca_pem: &str) -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(ca_pem.as_bytes()).flatten());
    roots
}

/// Returns the subject of the first certificate in `ca_pem`.
fn parse_subject(ca_pem: &str) -> Option<Vec<u8>> {
    parse_authorities(ca_pem).roots.first().map(|root| root.subject.to_vec())
}

/// Returns `file_text` with `ca_pem` instead of the certificates that have the subject of `previous_pem`, or `None` if it
/// has none. The other certificates are those that the operator has added.
pub(crate) fn replace_authorities(file_text: &str, previous_pem: &str, ca_pem: &str) -> Option<String> {
    let subject = parse_subject(previous_pem);
    let (own, foreign): (Vec<_>, Vec<_>) =
        file_text.split_inclusive(PEM_END).partition(|block| parse_subject(block) == subject);
    let foreign = foreign.iter().map(|block| block.trim()).filter(|block| !block.is_empty());
    (!own.is_empty()).then(|| foreign.fold(ca_pem.to_owned(), |text, block| text + block + "\n"))
}

/// Returns whether a client that trusts `ca_pem` accepts `chain`, which is not empty, from `host`.
fn is_trusted(chain: &[CertificateDer], ca_pem: &str, host: &str) -> bool {
    let verifier =
        WebPkiServerVerifier::builder_with_provider(parse_authorities(ca_pem).into(), default_provider().into())
            .build();
    let (Ok(verifier), Ok(name)) = (verifier, host.try_into()) else { return false };
    verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now()).is_ok()
}

/// Returns whether the authority at `ca_path` has issued the certificate at `path` to an executor.
pub fn is_executor_certificate(path: &Path, ca_path: &Path) -> Result<bool, ConfigError> {
    Ok(is_trusted(&load_certificates(path)?, &read_text(ca_path)?, TlsIdentity::PEER_SERVER_NAME))
}

fn convert_error(error: rcgen::Error) -> ConfigError {
    ConfigError::from_message(format_args!("certificate generation failed: {error}"))
}

/// Returns a DNS name that only the certificates of the machine with `peer_key` have. A name constraint against it
/// revokes them, whatever their host.
pub(crate) fn format_machine_name(peer_key: PublicKey) -> String {
    format!("{}{MACHINE_NAME_SUFFIX}", hex::encode(&peer_key.0[..16]))
}

pub(crate) struct IssuedCertificate {
    pub certificate_pem: String,
    pub key_pem: String,
    pub hash: CertificateHash,
}

/// Certificates do not expire, because an expiry would stop the cluster and a wrong clock must not. Peers pin each
/// other's certificate hash, which revokes a replaced certificate. For bots, a name constraint does.
pub(crate) struct CertificateAuthority {
    parameters: CertificateParams,
    key: KeyPair,
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> Result<Self, ConfigError> {
        Ok(Self::new(cluster_id, KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).map_err(convert_error)?))
    }

    pub fn load(cluster_id: ClusterId, key_path: &Path) -> Result<Self, ConfigError> {
        Ok(Self::new(
            cluster_id,
            KeyPair::from_pem(&read_secret_text(key_path)?).map_err(convert_error).with_path(key_path)?,
        ))
    }

    fn new(cluster_id: ClusterId, key: KeyPair) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("quorate authority {cluster_id}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self { parameters, key }
    }

    pub fn to_key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    pub fn create_certificate_pem(&self) -> Result<String, ConfigError> {
        Ok(self.parameters.self_signed(&self.key).map_err(convert_error)?.pem())
    }

    /// Returns another certificate of this authority, under which no certificate with one of `machine_names` is valid.
    pub fn create_constrained_pem(&self, machine_names: &BTreeSet<String>) -> Result<String, ConfigError> {
        let mut parameters = self.parameters.clone();
        // The default serial number follows from the key, and a browser rejects two certificates that share one.
        parameters.serial_number = Some(generate_secret_bytes::<16>().to_vec().into());
        let excluded_subtrees = machine_names.iter().cloned().map(GeneralSubtree::DnsName).collect();
        parameters.name_constraints = Some(NameConstraints { permitted_subtrees: Vec::new(), excluded_subtrees });
        Ok(parameters.self_signed(&self.key).map_err(convert_error)?.pem())
    }

    pub fn sign_message(&self, message: &[u8]) -> Result<Vec<u8>, ConfigError> {
        self.key.sign(message).map_err(convert_error)
    }

    /// Returns the token with which `quorate apply` calls the machine with `peer_key`. No other machine accepts it.
    pub fn derive_apply_token(&self, peer_key: PublicKey) -> Token {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.key.serialized_der());
        Token::parse(&hex::encode(hmac::sign(&key, &peer_key.0))).expect("hex is printable")
    }

    /// Issues the certificate that `executor_name` presents to peers, and to bots that connect to one of `hosts`.
    pub fn issue_certificate(&self, executor_name: &str, hosts: &[String]) -> Result<IssuedCertificate, ConfigError> {
        let mut parameters = CertificateParams::new([hosts, &[TlsIdentity::PEER_SERVER_NAME.to_owned()]].concat())
            .map_err(convert_error)?;
        parameters.distinguished_name.push(DnType::CommonName, executor_name);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate().map_err(convert_error)?;
        let certificate =
            parameters.signed_by(&key, &Issuer::from_params(&self.parameters, &self.key)).map_err(convert_error)?;
        let hash = CertificateHash::from_certificate(certificate.der());
        Ok(IssuedCertificate { certificate_pem: certificate.pem(), key_pem: key.serialize_pem(), hash })
    }
}
