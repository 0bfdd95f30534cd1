//! A stand-in for the transaction builder: bytes are a function of the request and of the builder's inputs.

use std::num::NonZeroU8;

use bytes::{BufMut, Bytes};
use quorate_rules::FeePayerAddress;
use quorate_types::{
    ActionHash, BuildError, BuiltTransaction, Charge, Digest, FeePayerId, Fingerprint, IntentKey, RefusalReason,
    Request, Signature, Slot,
};

use crate::CapSettings;
use crate::ledger::Ledger;

/// Every executor has the first, and the second while [`FaultKind::SecondFeePayer`](crate::FaultKind) is in force.
pub const FEE_PAYERS: [FeePayerAddress; 2] = [[1; 32], [2; 32]];

pub(crate) const FEE_LAMPORTS: u64 = 5_000;

const ADDRESS_BYTES: usize = 32;
/// A body has a count, an address and the action's number. A compute-unit price may follow.
const ACTION_BYTES: usize = ADDRESS_BYTES + 2;

/// A request with this price also has half of the cluster's lifetime, like an attempt of a price ladder.
pub const SHORT_LIFETIME_PRICE: u8 = 3;

/// A request with this in place of a price has none, and a lifetime that is one slot shorter. Its bytes are those of the
/// preceding pin.
pub(crate) const REDUCED_LIFETIME_MARKER: u8 = 4;

/// A pin that is further behind the newest slot is stale.
const MAX_PIN_AGE_SLOTS: Slot = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionKind {
    /// The bytes depend on the prices.
    Liquidation,
    /// The bytes do not depend on the prices.
    Instructions,
    /// Only an executor with a wrong price builds it.
    HealthyLiquidation,
    /// A liquidation that names the second fee payer.
    SecondFeePayer,
}

impl ActionKind {
    /// Each kind names an address of its own, so that requests exercise the peers' address dictionaries.
    pub(crate) fn to_body(self, compute_unit_price: Option<NonZeroU8>) -> Bytes {
        [1].into_iter().chain([self as u8; ADDRESS_BYTES + 1]).chain(compute_unit_price.map(u8::from)).collect()
    }
}

fn read_price(body: &[u8]) -> u8 {
    body.get(ACTION_BYTES).copied().unwrap_or(0)
}

/// Returns the pin and the price that the bytes of `request` have.
pub(crate) fn read_pin_and_price(request: &Request) -> (Slot, u8) {
    match read_price(&request.body) {
        REDUCED_LIFETIME_MARKER => (request.pinned_slot - 1, 0),
        price => (request.pinned_slot, price),
    }
}

/// Returns a request with the bytes of `request` on the next pin, unless its id fixes the pin or it has a price.
pub(crate) fn move_to_next_pin(request: &Request) -> Option<Request> {
    (!request.flags.is_slot_bound && read_price(&request.body) == 0).then(|| Request {
        pinned_slot: request.pinned_slot + 1,
        body: [&request.body[..], &[REDUCED_LIFETIME_MARKER]].concat().into(),
        ..request.clone()
    })
}

pub(crate) fn compute_action_hash(body: &[u8]) -> Option<ActionHash> {
    (read_price(body) != 0).then(|| ActionHash::from_body(&[&body[..ACTION_BYTES]]))
}

/// # Panics
/// If the body's address is not that of its action, which means that a dictionary reference was expanded wrongly.
pub(crate) fn read_action_number(request: &Request) -> u8 {
    let action_number = request.body[1 + ADDRESS_BYTES];
    assert_eq!(request.body[1..=ADDRESS_BYTES], [action_number; ADDRESS_BYTES], "wrong address: key={}", request.key);
    action_number
}

/// What one executor builds from.
#[derive(Clone, Debug, Default)]
pub(crate) struct BuildInputs {
    pub lifetime_slots: u64,
    /// How many of [`FEE_PAYERS`] are configured.
    pub fee_payer_count: usize,
    /// The cap, and an empty ledger for the blocks' timestamps.
    pub cap: Option<(CapSettings, Ledger)>,
    pub newest_slot: Option<Slot>,
    /// The slots whose prices arrived wrong.
    pub corrupt_slots: Vec<Slot>,
    /// Nonzero in a faulty build, and different for each executor.
    pub build_defect: u8,
}

impl BuildInputs {
    pub fn build_transaction(&self, request: &Request) -> Result<BuiltTransaction, BuildError> {
        let newest_slot = self.newest_slot.filter(|&slot| slot >= request.pinned_slot);
        if newest_slot.ok_or(BuildError::SlotUnavailable)? - request.pinned_slot > MAX_PIN_AGE_SLOTS {
            return Err(BuildError::Refused(RefusalReason::StalePin));
        }
        let (action_number, (pinned_slot, compute_unit_price)) =
            (read_action_number(request), read_pin_and_price(request));
        let is_price_wrong =
            action_number != ActionKind::Instructions as u8 && self.corrupt_slots.contains(&pinned_slot);
        if action_number == ActionKind::HealthyLiquidation as u8 && !is_price_wrong {
            return Err(BuildError::Refused(RefusalReason::PositionHealthy));
        }
        let transaction = Transaction {
            key: request.key,
            pinned_slot,
            action_number,
            compute_unit_price,
            is_price_wrong,
            build_defect: self.build_defect,
        };
        if !FEE_PAYERS[..self.fee_payer_count].contains(&transaction.get_fee_payer()) {
            return Err(BuildError::Refused(RefusalReason::UnknownSigner));
        }
        Ok(BuiltTransaction {
            bytes: transaction.to_bytes(),
            signature: transaction.to_signature(),
            digest: transaction.to_digest(),
            expiry_slot: transaction.get_expiry_slot(self.lifetime_slots),
            fingerprint: Fingerprint([0, 0, is_price_wrong.into(), 0, 0, 0, self.build_defect.into(), 0]),
            fee_payer: FeePayerId::from_address(&transaction.get_fee_payer()),
            fee_lamports: FEE_LAMPORTS,
            charge: self.cap.as_ref().map_or_else(Charge::default, |(cap, ledger)| cap.compute_charge(request, ledger)),
        })
    }
}

/// Returns 1 to 3. The versions of an intent differ in it.
pub(crate) fn compute_transfer_amount(pinned_slot: Slot, action_number: u8) -> u64 {
    1 + (pinned_slot + u64::from(action_number)) % 3
}

/// The content of a simulated transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub key: IntentKey,
    pub pinned_slot: Slot,
    pub action_number: u8,
    pub compute_unit_price: u8,
    pub is_price_wrong: bool,
    pub build_defect: u8,
}

impl Transaction {
    fn to_bytes(self) -> Bytes {
        let mut bytes = self.key.0.to_vec();
        bytes.put_u64_le(self.pinned_slot);
        bytes.put_slice(&[self.action_number, self.is_price_wrong.into(), self.build_defect, self.compute_unit_price]);
        bytes.into()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self {
            key: IntentKey(bytes[..16].try_into().expect("the range has 16 bytes")),
            pinned_slot: Slot::from_le_bytes(bytes[16..24].try_into().expect("the range has 8 bytes")),
            action_number: bytes[24],
            is_price_wrong: bytes[25] != 0,
            build_defect: bytes[26],
            compute_unit_price: bytes[27],
        }
    }

    pub fn get_expiry_slot(self, cluster_lifetime_slots: u64) -> Slot {
        let divisor = if self.compute_unit_price == SHORT_LIFETIME_PRICE { 2 } else { 1 };
        self.pinned_slot + cluster_lifetime_slots.div_ceil(divisor)
    }

    pub fn get_fee_payer(self) -> FeePayerAddress {
        FEE_PAYERS[usize::from(self.action_number == ActionKind::SecondFeePayer as u8)]
    }

    pub fn to_digest(self) -> Digest {
        Digest::from_transaction(&self.to_bytes())
    }

    pub fn to_signature(self) -> Signature {
        let mut signature = [0; 64];
        signature[..16].copy_from_slice(&self.to_digest().0);
        Signature(signature)
    }

    pub fn get_transfer_amount(self) -> u64 {
        compute_transfer_amount(self.pinned_slot, self.action_number)
    }

    pub fn has_action_of(&self, request: &Request) -> bool {
        self.action_number == read_action_number(request)
    }

    pub fn is_built_from(&self, request: &Request) -> bool {
        (self.key, (self.pinned_slot, self.compute_unit_price)) == (request.key, read_pin_and_price(request))
            && self.has_action_of(request)
    }
}
