//! The cluster's certificate authority and the executors' TLS identities.

use std::fmt;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, WithPath};
use crate::files::{read_secret_text, read_text};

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
    pub const PEER_SERVER_NAME: &str = "executor.quorate.invalid";

    /// Reads two PEM files. Refuses a key file that other users can access.
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Self, ConfigError> {
        let private_key = PrivateKeyDer::from_pem_slice(read_secret_text(key_path)?.as_bytes())
            .map_err(|_| ConfigError::from_message("expected a private key in PEM format"))
            .with_path(key_path)?;
        Ok(Self { certificate_chain: load_certificates(certificate_path)?, private_key })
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

/// Returns whether the authority at `ca_path` has issued the certificate at `path` to an executor.
pub(crate) fn is_executor_certificate(path: &Path, ca_path: &Path) -> Result<bool, ConfigError> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_certificates(ca_path)?);
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into()).build();
    let verifier = verifier.map_err(ConfigError::from_message).with_path(ca_path)?;
    let name = TlsIdentity::PEER_SERVER_NAME.try_into().expect("it is a DNS name");
    Ok(verifier.verify_server_cert(&load_certificates(path)?[0], &[], &name, &[], UnixTime::now()).is_ok())
}

fn convert_error(error: rcgen::Error) -> ConfigError {
    ConfigError::from_message(format_args!("certificate generation failed: {error}"))
}

pub(crate) struct IssuedCertificate {
    pub certificate_pem: String,
    pub key_pem: String,
    pub hash: CertificateHash,
}

/// Certificates do not expire, because an expiry would stop the cluster and a wrong clock must not. Peers pin each
/// other's certificate hash, which revokes a replaced certificate.
pub(crate) struct CertificateAuthority {
    parameters: CertificateParams,
    key: KeyPair,
}

impl CertificateAuthority {
    pub fn generate(cluster_id: ClusterId) -> Result<Self, ConfigError> {
        Ok(Self::new(cluster_id, KeyPair::generate().map_err(convert_error)?))
    }

    pub fn load(cluster_id: ClusterId, key_path: &Path) -> Result<Self, ConfigError> {
        Ok(Self::new(
            cluster_id,
            KeyPair::from_pem(&read_secret_text(key_path)?).map_err(convert_error).with_path(key_path)?,
        ))
    }

    fn new(cluster_id: ClusterId, key: KeyPair) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, format!("quorate cluster {cluster_id}"));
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
