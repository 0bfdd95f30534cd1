//! What a block shows of an epoch record.

use bytes::Bytes;
use solana_address::Address;

use super::Signature;

/// A landed transaction that names a record address, whether or not its execution failed. Anybody can send one, so the
/// reader must authenticate `memo`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RecordEntry {
    pub group: u32,
    pub fee_payer: Address,
    pub signature: Signature,
    pub memo: Bytes,
}
