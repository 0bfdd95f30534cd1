//! The signing keys of an executor, as it reports them for a comparison with the cluster directory.

use std::fmt;

use quorate_types::Slot;
use serde::{Deserialize, Serialize};

use crate::executor_file::ExecutorFile;
use crate::keys::PublicKey;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldKey {
    /// `fee-payer`, `authority`, `signer-secret` or `record-payer`.
    pub role: String,
    pub address: PublicKey,
    pub default_from_slot: Option<Slot>,
}

impl fmt::Display for HeldKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the {} {}", self.role, self.address)?;
        self.default_from_slot.map_or(Ok(()), |slot| write!(formatter, " with default_from_slot={slot}"))
    }
}

pub(crate) const RECORD_PAYER_ROLE: &str = "record-payer";

impl ExecutorFile {
    pub fn list_keys(&self) -> Vec<HeldKey> {
        let fee_payers = self.fee_payers.iter().map(|entry| ("fee-payer", entry.address, entry.default_from_slot));
        let authorities = self.authorities.iter().map(|entry| ("authority", entry.address, None));
        let signer_secret = self.signer_secret.iter().map(|entry| ("signer-secret", entry.address, None));
        let keys = fee_payers.chain(authorities).chain(signer_secret);
        let keys = keys.chain([(RECORD_PAYER_ROLE, self.record_payer.address, None)]);
        keys.map(|(role, address, default_from_slot)| HeldKey { role: role.to_owned(), address, default_from_slot })
            .collect()
    }
}
