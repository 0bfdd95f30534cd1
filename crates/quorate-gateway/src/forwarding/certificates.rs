//! Presents the machine's own certificate to the executors that forward. They would not trust one that the operator has
//! supplied for the API.

use std::sync::Arc;

use quorate_config::TlsIdentity;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::Forwarder;

#[derive(Debug)]
struct CertificateResolver {
    api_key: Arc<CertifiedKey>,
    machine_name: String,
    machine_key: Arc<CertifiedKey>,
}

impl ResolvesServerCert for CertificateResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(if hello.server_name() == Some(&self.machine_name) { &self.machine_key } else { &self.api_key }.clone())
    }
}

impl Forwarder {
    pub(crate) fn create_certificate_resolver(
        &self,
        api_identity: &TlsIdentity,
    ) -> Result<Arc<dyn ResolvesServerCert>, rustls::Error> {
        let load_key = |TlsIdentity { certificate_chain, private_key }: &TlsIdentity| {
            CertifiedKey::from_der(certificate_chain.clone(), private_key.clone_key(), &default_provider())
                .map(Arc::new)
        };
        Ok(Arc::new(CertificateResolver {
            api_key: load_key(api_identity)?,
            machine_name: self.config.load().get_machine_name(),
            machine_key: load_key(&self.machine_identity)?,
        }))
    }
}
