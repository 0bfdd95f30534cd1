//! Solana's legacy, version 0 and version 1 wire formats, in both directions.

pub(crate) mod buffer_pool;
mod builder;
mod compiler;
pub(crate) mod compute_budget;
mod epoch_record;
mod intent_address;
mod key_set;
pub(crate) mod memo_cost;
mod parser;
mod signers;
mod unsigned_transaction;
mod version_1;

pub use builder::MessageBuilder;
pub use compute_budget::{ComputeBudget, MAX_COMPUTE_UNIT_LIMIT, compute_fee_lamports};
pub use epoch_record::{
    MAX_RECORD_MEMO_BYTES, RECORD_FEE_LAMPORTS, RecordMemo, RecordSizeError, RecordTransaction,
    build_record_transaction, decode_record_address, decode_record_memo, encode_record_address,
};
pub use intent_address::{decode_intent_address, encode_intent_address};
pub(crate) use key_set::KeySet;
pub use parser::{MessageVersion, ParseError, ParsedInstruction, ParsedLookup, ParsedTransaction, parse_transaction};
pub use unsigned_transaction::UnsignedTransaction;
pub use version_1::{MAX_VERSION_1_BYTES, TransactionConfig};

/// The maximum size of a signed transaction before version 1.
pub const MAX_TRANSACTION_BYTES: usize = 1232;
/// The maximum number of accounts of a transaction, those from lookup tables included.
pub const MAX_ACCOUNT_COUNT: usize = 64;
pub const MAX_INSTRUCTION_COUNT: usize = 64;

/// The first byte of a version 0 message. The first byte of a legacy message is below it.
const VERSION_0_PREFIX: u8 = 0x80;
const SIGNATURE_BYTES: usize = 64;
