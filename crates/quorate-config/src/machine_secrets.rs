//! The secrets that only one executor's machine holds.

use std::path::Path;

use crate::certificates::{CertificateAuthority, IssuedCertificate, format_machine_name, is_executor_certificate};
use crate::client_config::parse_api_host;
use crate::document::{Member, MemberAddresses};
use crate::error::ConfigError;
use crate::executor_config::ExecutorConfig;
use crate::executor_file::TlsFiles;
use crate::files::write_text;
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};
use crate::tokens::TokenHash;

pub(crate) struct MachineSecrets {
    /// The machine's entry in the cluster document.
    pub member: Member,
    peer_key: Keypair,
    certificate: IssuedCertificate,
}

fn issue_certificate(
    authority: &CertificateAuthority,
    name: &str,
    api_url: &str,
    peer_key: PublicKey,
) -> Result<IssuedCertificate, ConfigError> {
    authority.issue_certificate(name, &[parse_api_host("api_url", api_url)?, format_machine_name(peer_key)])
}

fn save_certificate(certificate: &IssuedCertificate, path: &Path, key_path: &Path) -> Result<(), ConfigError> {
    write_text(key_path, &certificate.key_pem)?;
    write_text(path, &certificate.certificate_pem)
}

impl MachineSecrets {
    pub fn generate(
        authority: &CertificateAuthority,
        name: &str,
        addresses: MemberAddresses,
    ) -> Result<Self, ConfigError> {
        let MemberAddresses { peer_address, catch_up_address, api_url } = addresses;
        let peer_key = Keypair::generate(KeyAlgorithm::X25519);
        let peer_public_key = peer_key.get_public_key();
        let certificate = issue_certificate(authority, name, &api_url, peer_public_key)?;
        let member = Member {
            name: name.to_owned(),
            peer_address,
            catch_up_address,
            api_url,
            peer_public_key,
            certificate_sha256: certificate.hash,
            apply_token_sha256: TokenHash::from_token(authority.derive_apply_token(peer_public_key).expose_secret()),
        };
        Ok(Self { member, peer_key, certificate })
    }

    /// `config` has [`Self::member`].
    pub fn save(&self, config: &ExecutorConfig, authority: &CertificateAuthority) -> Result<(), ConfigError> {
        let (directory, identity) = (&config.base_directory, &config.identity);
        self.peer_key.save(&directory.join(&identity.peer_key_file))?;
        renew_api_certificate(config, authority)?;
        let paths = [&identity.certificate_file, &identity.key_file].map(|file| directory.join(file));
        save_certificate(&self.certificate, &paths[0], &paths[1])
    }
}

/// Gives the API of `config` a certificate for its present host, unless it has one that the operator has supplied.
pub(crate) fn renew_api_certificate(
    config: &ExecutorConfig,
    authority: &CertificateAuthority,
) -> Result<(), ConfigError> {
    let Some(files) = config.api_tls.as_ref().filter(|files| **files == TlsFiles::default()) else { return Ok(()) };
    let (directory, member) = (&config.base_directory, config.get_own_member());
    let path = directory.join(&files.certificate_file);
    if path.exists() && !is_executor_certificate(&path, &directory.join(&config.identity.ca_file))? {
        return Ok(());
    }
    let certificate = issue_certificate(authority, &member.name, &member.api_url, member.peer_public_key)?;
    save_certificate(&certificate, &path, &directory.join(&files.key_file))
}
