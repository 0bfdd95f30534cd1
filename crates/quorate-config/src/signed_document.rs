//! The cluster document with the signatures of the cluster's authority. No part of the text can be lost unnoticed.

use std::ops::Deref;
use std::path::Path;

use quorate_api::config::public_document::{
    AuthorityKey, PUBLIC_CONTEXT, PublicDocument, SignedPayload, SignedPublicDocument,
};
use quorate_rules::{DocumentId, DocumentLineage};
use quorate_wire::{ClusterVersion, MAX_DOCUMENT_BYTES};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::certificates::CertificateAuthority;
use crate::document::{ClusterDocument, Member};
use crate::error::{ConfigError, WithPath, check_range};
use crate::executor_file::ExecutorAddresses;
use crate::files::{read_text, write_text};
use crate::held_keys::HeldKey;

/// It precedes the payload under the signature, so that the payload passes for no other signed text.
const FULL_CONTEXT: &str = "quorate cluster document\n";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope {
    public: SignedPayload,
    full: SignedPayload,
}

#[derive(Debug, thiserror::Error)]
pub enum DocumentError {
    /// The document is authentic, so the cluster has moved to formats that this binary cannot read.
    #[error(
        "the cluster has cluster_version={}, and this binary supports {} to {}; install a release that supports it",
        .0.0, ClusterVersion::OLDEST.0, ClusterVersion::NEWEST.0
    )]
    UnsupportedVersion(ClusterVersion),
    #[error(transparent)]
    Invalid(#[from] ConfigError),
}

impl From<DocumentError> for ConfigError {
    fn from(error: DocumentError) -> Self {
        Self::from_message(error)
    }
}

/// A valid document whose signatures have been verified.
#[derive(Clone, Debug, PartialEq)]
pub struct SignedDocument {
    content: ClusterDocument,
    lineage: DocumentLineage,
    envelope: Envelope,
}

impl Deref for SignedDocument {
    type Target = ClusterDocument;

    fn deref(&self) -> &ClusterDocument {
        &self.content
    }
}

fn parse_json<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, ConfigError> {
    serde_json::from_str(text)
        .map_err(|error| ConfigError::from_message(format_args!("the cluster document is damaged: {error}")))
}

fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a document is JSON")
}

impl SignedDocument {
    pub(crate) fn sign(content: &ClusterDocument, authority: &CertificateAuthority) -> Result<Self, ConfigError> {
        let sign_payload = |context: &str, payload: String| {
            let signature = authority.sign_message([context, &payload].concat().as_bytes())?;
            Ok::<_, ConfigError>(SignedPayload { payload, signature })
        };
        content.validate()?;
        let public = sign_payload(PUBLIC_CONTEXT, format_json(&content.to_public()))?;
        let document =
            Self::from_envelope(Envelope { public, full: sign_payload(FULL_CONTEXT, format_json(content))? })?;
        check_range("bytes of the cluster document", document.to_text().len(), 0..=MAX_DOCUMENT_BYTES)?;
        Ok(document)
    }

    pub fn load(path: &Path, key: &AuthorityKey) -> Result<Self, ConfigError> {
        Self::parse(&read_text(path)?, key).with_path(path)
    }

    pub fn parse(text: &str, key: &AuthorityKey) -> Result<Self, DocumentError> {
        let envelope: Envelope = parse_json(text)?;
        key.verify_payload(PUBLIC_CONTEXT, &envelope.public)?;
        key.verify_payload(FULL_CONTEXT, &envelope.full)?;
        Self::from_envelope(envelope)
    }

    fn from_envelope(envelope: Envelope) -> Result<Self, DocumentError> {
        #[derive(Deserialize)]
        struct VersionField {
            cluster_version: ClusterVersion,
        }
        let payload = &envelope.full.payload;
        // Another version may have other fields.
        let VersionField { cluster_version } = parse_json(payload)?;
        if !cluster_version.is_supported() {
            return Err(DocumentError::UnsupportedVersion(cluster_version));
        }
        let content: ClusterDocument = parse_json(payload)?;
        content.validate()?;
        if parse_json::<PublicDocument>(&envelope.public.payload)? != content.to_public() {
            return Err(ConfigError::from_message("the two parts of the cluster document differ").into());
        }
        let hash = *Sha256::digest(payload).first_chunk().expect("a SHA-256 digest has 32 bytes");
        let id = DocumentId { version: content.version, hash };
        Ok(Self { lineage: DocumentLineage { id, ancestors: content.ancestors.clone() }, content, envelope })
    }

    /// Replaces `path` atomically and durably.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_text(path, &self.to_text())
    }

    pub fn to_text(&self) -> String {
        format_json(&self.envelope) + "\n"
    }

    pub fn get_id(&self) -> DocumentId {
        self.lineage.id
    }

    pub fn get_lineage(&self) -> &DocumentLineage {
        &self.lineage
    }

    /// Returns the public part as the machine `responder` serves it.
    pub fn get_public_part(&self, responder: &Member) -> SignedPublicDocument {
        let (content, signed) = (self.to_public(), self.envelope.public.clone());
        SignedPublicDocument { content, signed, responder: responder.get_machine_name() }
    }
}

/// The reply to `POST /v1/cluster`, whose body is a document, or empty for a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DocumentReceipt {
    /// The text of the executor's document, if the posted one is not in force there.
    pub other_document: Option<String>,
    /// Why the posted document is not in force.
    pub error: Option<String>,
    /// The executors that must have the executor's document before no restart or lost disk can undo it, and that it does
    /// not know to have it.
    pub awaited_executors: Vec<String>,
    /// The newest `cluster_version` that the executor's binary supports.
    pub max_cluster_version: u8,
    pub newest_slot: u64,
    /// The executor is an active, synced member, and its disk has the whole history.
    #[serde(default)]
    pub is_intact_member: bool,
    /// The keys in force. Release 0.5.0 reports none.
    #[serde(default)]
    pub keys: Vec<HeldKey>,
    /// The addresses that the process has bound. Release 0.5.0 reports none.
    #[serde(default)]
    pub listen: Option<ExecutorAddresses>,
}
