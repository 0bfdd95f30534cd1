//! Checks that an executor's TLS certificate is that of its present machine.

use std::sync::{Arc, OnceLock};

use quorate_api::config::public_document::EXECUTOR_SERVER_NAME;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Returns false if the cluster's authority has issued `certificate` to another machine. One that the operator has
/// supplied names no machine.
fn permits_machine(certificate: &CertificateDer, machine_name: &str) -> bool {
    let Ok(certificate) = ParsedCertificate::try_from(certificate) else { return false };
    let has_name = |name| ServerName::try_from(name).is_ok_and(|name| verify_server_name(&certificate, &name).is_ok());
    has_name(machine_name) || !has_name(EXECUTOR_SERVER_NAME)
}

/// Adds the check of the machine to those of the authority and the host.
#[derive(Debug)]
pub struct MachineVerifier {
    verifier: Arc<WebPkiServerVerifier>,
    /// `None` accepts any machine.
    machine_name: Option<String>,
    first_certificate: OnceLock<CertificateDer<'static>>,
}

impl MachineVerifier {
    /// Returns `None` if `ca_pem` has no valid certificate.
    pub fn new(ca_pem: &str, machine_name: Option<String>) -> Option<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(ca_pem.as_bytes()).flatten());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into()).build();
        Some(Self { verifier: verifier.ok()?, machine_name, first_certificate: OnceLock::new() })
    }

    /// Returns whether the server of the first handshake can be the machine `machine_name`.
    pub fn has_verified_machine(&self, machine_name: &str) -> bool {
        self.first_certificate.get().is_some_and(|certificate| permits_machine(certificate, machine_name))
    }
}

impl ServerCertVerifier for MachineVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        host: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.verifier.verify_server_cert(certificate, intermediates, host, ocsp_response, now)?;
        if let Some(name) = self.machine_name.as_ref().filter(|name| !permits_machine(certificate, name)) {
            return Err(Error::General(format!("the certificate is not that of machine_name={name}")));
        }
        self.first_certificate.get_or_init(|| certificate.clone().into_owned());
        Ok(verified)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}
