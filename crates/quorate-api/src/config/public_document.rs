//! The part of the cluster document that needs no token, and the check of the authority's signature.

use std::path::Path;

use aws_lc_rs::signature::{ECDSA_P384_SHA384_ASN1, UnparsedPublicKey};
use quorate_types::{GroupId, PartitionMap};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, WithPath};
use super::files::read_text;

/// It precedes the payload under the signature, so that the payload passes for no other signed text.
pub const PUBLIC_CONTEXT: &str = "quorate public cluster document\n";
/// A DNS name in every certificate that the cluster's authority issues.
pub const EXECUTOR_SERVER_NAME: &str = "executor.quorate.invalid";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicDocument {
    pub cluster_id: String,
    pub version: u64,
    pub cluster_version: u8,
    pub groups: Vec<PublicGroup>,
    pub partition_map: PartitionMap,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicGroup {
    pub name: GroupId,
    pub executors: Vec<PublicMember>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicMember {
    pub name: String,
    pub region: String,
    pub url: String,
    /// A DNS name that only the certificates of this executor's present machine have.
    pub machine_name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedPayload {
    /// JSON.
    pub payload: String,
    /// ECDSA with P-384 and SHA-384, in DER.
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

/// The body of `GET /v1/cluster`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedPublicDocument {
    #[serde(flatten)]
    pub content: PublicDocument,
    pub signed: SignedPayload,
    /// The `machine_name` of the executor that replies. The signature does not cover it.
    pub responder: String,
}

/// The public key of the cluster's authority.
#[derive(Clone, Debug)]
pub struct AuthorityKey(UnparsedPublicKey<Vec<u8>>);

impl AuthorityKey {
    /// Reads the first certificate of `ca_path`.
    pub fn load(ca_path: &Path) -> Result<Self, ConfigError> {
        let key = Self::list_from_pem(&read_text(ca_path)?).into_iter().next();
        key.ok_or_else(|| ConfigError::from_message("expected certificates in PEM format")).with_path(ca_path)
    }

    /// Returns the key of each valid certificate in `ca_pem`.
    pub fn list_from_pem(ca_pem: &str) -> Vec<Self> {
        let extract_key = |certificate: CertificateDer| {
            let key = ParsedCertificate::try_from(&certificate).ok()?.subject_public_key_info().to_vec();
            Some(Self(UnparsedPublicKey::new(&ECDSA_P384_SHA384_ASN1, key)))
        };
        CertificateDer::pem_slice_iter(ca_pem.as_bytes()).flatten().filter_map(extract_key).collect()
    }

    pub fn verify_payload(&self, context: &str, signed: &SignedPayload) -> Result<(), ConfigError> {
        let result = self.0.verify([context, &signed.payload].concat().as_bytes(), &signed.signature);
        result.map_err(|_| {
            ConfigError::from_message(
                "the cluster document lacks the signature of this cluster's authority; only `quorate apply` changes it",
            )
        })
    }
}

impl SignedPublicDocument {
    /// Returns the content that `key` has signed.
    pub fn verify(&self, key: &AuthorityKey) -> Result<PublicDocument, ConfigError> {
        key.verify_payload(PUBLIC_CONTEXT, &self.signed)?;
        serde_json::from_str(&self.signed.payload)
            .map_err(|error| ConfigError::from_message(format_args!("the cluster document is damaged: {error}")))
    }
}

impl PublicDocument {
    pub fn iter_members(&self) -> impl Iterator<Item = &PublicMember> {
        self.groups.iter().flat_map(|group| &group.executors)
    }
}
