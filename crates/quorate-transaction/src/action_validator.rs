//! What the gateway needs of a transaction builder. It holds no fee payer's or authority's key, and signs nothing.

use std::cell::LazyCell;

use bytes::Bytes;
use quorate_types::{ActionHash, FeePayerId, IntentKey, Outcome, Slot, TokenId};
use solana_address::Address;

use crate::body::{BodyView, compute_action_hash};
use crate::{Action, MessageBuilder, SignerSecret, SigningKey, TransactionOptions, ValidationError};

#[derive(Clone, Debug)]
pub struct ActionValidator {
    pub(crate) message_builder: MessageBuilder,
    pub(crate) signer_secret: Option<SignerSecret>,
}

impl ActionValidator {
    /// Returns `None` if the cluster has no secret for temporary signers.
    pub fn derive_temporary_signer(&self, key: IntentKey) -> Option<Address> {
        self.derive_temporary_key(key).map(|key| key.get_address())
    }

    pub(crate) fn derive_temporary_key(&self, key: IntentKey) -> Option<Box<SigningKey>> {
        self.signer_secret.as_ref().map(|secret| Box::new(secret.derive_key(key)))
    }

    /// Like [`MessageBuilder::validate`], with the limits of `token` and the temporary signer of `intent_id`.
    pub fn validate_request(
        &self,
        action: &Action,
        options: &TransactionOptions,
        intent_id: &str,
        token: TokenId,
    ) -> Result<Bytes, ValidationError> {
        let temporary_signer = LazyCell::new(|| self.derive_temporary_signer(IntentKey::from_intent_id(intent_id)));
        let is_temporary_signer = |address: &Address| *temporary_signer == Some(*address);
        self.message_builder.validate_request(action, options, Some(token), &is_temporary_signer)
    }

    /// Returns `body` with the temporary signer of `intent_id` replaced by that of `dry_run_key`. A dry run has a key
    /// of its own, so executors cannot derive the signer that the bot has named.
    pub fn adapt_dry_run_body(&self, body: Bytes, intent_id: &str, dry_run_key: IntentKey) -> Bytes {
        let Some(named_signer) = self.derive_temporary_signer(IntentKey::from_intent_id(intent_id)) else {
            return body;
        };
        let mut body = Vec::from(body);
        let address_count = usize::from(body[0]);
        let mut addresses = body[1..].as_chunks_mut().0.iter_mut().take(address_count);
        if let Some(address) = addresses.find(|address| *address == named_signer.as_array()) {
            *address = self.derive_temporary_signer(dry_run_key).expect("the secret exists").to_bytes();
        }
        body.into()
    }

    /// Returns whether `outcome` ran the action of `body` with the same fee payer, which only one of the two requests named.
    /// If `body` names none, it has the default at `pin_slot`.
    pub fn differs_only_by_named_fee_payer(&self, body: &[u8], pin_slot: Slot, outcome: &Outcome) -> bool {
        let compute_other_hash = || {
            let mut view = BodyView::parse(body).ok()?;
            view.options.fee_payer = match view.options.fee_payer {
                Some(named) if outcome.details.fee_payer == Some(FeePayerId::from_address(named.as_array())) => None,
                Some(_) => return None,
                None => {
                    let default = self.message_builder.get_default_fee_payer(pin_slot);
                    Some(
                        self.message_builder
                            .find_signing_fee_payer(&view, outcome.details.fee_payer)
                            .unwrap_or(default),
                    )
                }
            };
            let other_body = view.encode().ok()?;
            Some(compute_action_hash(&other_body).unwrap_or_else(|| ActionHash::from_body(&[&other_body])))
        };
        compute_other_hash().is_some_and(|hash| outcome.action_hash == Some(hash))
    }

    pub fn get_fee_payer_addresses(&self) -> &[Address] {
        self.message_builder.get_fee_payer_addresses()
    }
}
