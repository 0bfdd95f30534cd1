//! Compiles instructions to message bytes.
//!
//! The output equals that of `solana_message`'s `Message::new_with_blockhash`, `v0::Message::try_compile` and
//! `v1::Message::try_compile_with_config`, with the intent address appended to the static keys. A property test checks that. `journal/message-compiler.md` explains why
//! this crate does not call them.

use std::ops::Range;

use arrayvec::ArrayVec;
use quorate_types::{IntentKey, VERSION_1_PREFIX};
use smallvec::SmallVec;
use solana_address::Address;
use solana_hash::Hash;
use solana_instruction::Instruction;

use super::buffer_pool::{release_buffer, take_buffer};
use super::compute_budget::{SET_COMPUTE_UNIT_LIMIT_TAG, SET_COMPUTE_UNIT_PRICE_TAG};
use super::intent_address::reject_reserved_addresses;
use super::{
    ComputeBudget, KeySet, MAX_ACCOUNT_COUNT, MAX_INSTRUCTION_COUNT, MAX_TRANSACTION_BYTES, MAX_VERSION_1_BYTES,
    SIGNATURE_BYTES, TransactionConfig, VERSION_0_PREFIX, encode_intent_address, version_1,
};
use crate::ValidationError;
use crate::body::TipPrefix;
use crate::programs::{COMPUTE_BUDGET_PROGRAM, INSTRUCTIONS_SYSVAR, SIGNATURE_PROGRAMS};
use crate::state::LookupTable;
use crate::wire::{write_prefixed_bytes, write_varint};

const BUDGET_INSTRUCTION_COUNT: usize = 2;
const BUDGET_INSTRUCTION_BYTES: usize = 20;
const FEE_PAYER_INDEX: u8 = 0;

/// A transaction with zero signatures, and the positions of the parts that a fingerprint covers.
pub(super) struct CompiledTransaction {
    pub bytes: Vec<u8>,
    pub account_keys: Range<usize>,
    pub instructions: Range<usize>,
}

type KeyIndexes = ArrayVec<u8, MAX_ACCOUNT_COUNT>;
/// By key index. It has an entry for every `u8`, so a read needs no bounds check.
type MessageIndexes = [u8; 256];

fn check_transaction_size(byte_count: usize, max_bytes: usize) -> Result<(), ValidationError> {
    ValidationError::check_size("the size of the transaction in bytes", byte_count, max_bytes)
}

/// The distinct keys of a message. Bit `i` of a mask stands for the key with index `i` in `keys`.
pub(super) struct MessageCompiler<'a> {
    instructions: &'a [Instruction],
    keys: KeySet<'a>,
    signer_mask: u64,
    writable_mask: u64,
    /// The signers and the invoked programs, which cannot come from a lookup table.
    static_mask: u64,
    /// The key index of each instruction's program and accounts, in order.
    references: SmallVec<[u8; 256]>,
    /// The key index of the Compute Budget program and the values to set, if the executor adds its instructions.
    added_budget: Option<(u8, ComputeBudget)>,
}

/// The keys that one table provides, each as key index and entry index, in message order.
struct TableLookup {
    table_address: Address,
    entries: ArrayVec<(u8, u8), MAX_ACCOUNT_COUNT>,
    writable_count: usize,
}

impl<'a> MessageCompiler<'a> {
    /// The value has over a kilobyte, so the caller keeps it in place and calls [`Self::collect_keys`].
    #[inline(always)]
    pub fn new(instructions: &'a [Instruction]) -> Self {
        let [signer_mask, writable_mask, static_mask] = [1 << FEE_PAYER_INDEX; 3];
        let (keys, references) = (KeySet::new(), SmallVec::new());
        Self { instructions, keys, signer_mask, writable_mask, static_mask, references, added_budget: None }
    }

    pub fn get_instructions(&self) -> &'a [Instruction] {
        self.instructions
    }

    /// Fails if there are too many keys or instructions.
    pub fn collect_keys(&mut self, fee_payer: &'a Address) -> Result<(), ValidationError> {
        let Self { instructions, keys, references, .. } = self;
        if instructions.is_empty() {
            return Err(ValidationError::from_invalid_action("instructions is empty"));
        }
        ValidationError::check_size("the length of instructions", instructions.len(), MAX_INSTRUCTION_COUNT)?;
        let [mut signer_mask, mut writable_mask, mut static_mask] = [1 << FEE_PAYER_INDEX; 3];
        references.resize(instructions.iter().map(|instruction| 1 + instruction.accounts.len()).sum(), 0);
        let mut references = &mut references[..];
        keys.insert(fee_payer)?;
        for (instruction_index, instruction) in instructions.iter().enumerate() {
            let program_index = keys.insert(&instruction.program_id)?;
            if program_index == FEE_PAYER_INDEX {
                let message = format!("instructions[{instruction_index}].program_id is the fee payer {fee_payer}");
                return Err(ValidationError::from_invalid_action(message));
            }
            static_mask |= 1 << program_index;
            let own_references;
            (own_references, references) = references.split_at_mut(1 + instruction.accounts.len());
            own_references[0] = program_index;
            for (reference, account) in own_references[1..].iter_mut().zip(&instruction.accounts) {
                let key_index = keys.insert(&account.pubkey)?;
                signer_mask |= u64::from(account.is_signer) << key_index;
                writable_mask |= u64::from(account.is_writable) << key_index;
                *reference = key_index;
            }
        }
        (self.signer_mask, self.writable_mask, self.static_mask) =
            (signer_mask, writable_mask, static_mask | signer_mask);
        reject_reserved_addresses(self.keys.get_keys().iter().copied())
    }

    /// Returns the signers besides the fee payer.
    pub fn iter_other_signers(&self) -> impl Iterator<Item = &'a Address> {
        let mut mask = self.signer_mask & !(1 << FEE_PAYER_INDEX);
        std::iter::from_fn(move || {
            let key = self.keys.get_keys().get(mask.trailing_zeros() as usize)?;
            mask &= mask - 1;
            Some(*key)
        })
    }

    pub fn count_signers(&self) -> usize {
        self.signer_mask.count_ones() as usize
    }

    /// Returns the address because of which the list must go out unchanged: it sets its own compute budget, or a
    /// program can observe the indexes of its instructions.
    pub fn find_fixing_address(&self) -> Option<&'a Address> {
        let mut programs = self.instructions.iter().map(|instruction| &instruction.program_id);
        programs
            .find(|program| **program == COMPUTE_BUDGET_PROGRAM || SIGNATURE_PROGRAMS.contains(program))
            .or_else(|| self.keys.find_index(&INSTRUCTIONS_SYSVAR).map(|_| &INSTRUCTIONS_SYSVAR))
    }

    /// Puts the instructions that set the limit and the price of `budget` before the list.
    pub fn add_compute_budget(&mut self, budget: ComputeBudget) -> Result<(), ValidationError> {
        let max_count = MAX_INSTRUCTION_COUNT - BUDGET_INSTRUCTION_COUNT;
        ValidationError::check_size("the length of instructions", self.instructions.len(), max_count)?;
        let key_index = self.keys.insert(&COMPUTE_BUDGET_PROGRAM)?;
        self.static_mask |= 1 << key_index;
        self.added_budget = Some((key_index, budget));
        Ok(())
    }

    /// Keeps the keys that start with one of `prefixes` out of the lookup tables.
    pub fn keep_static(&mut self, prefixes: &[TipPrefix]) {
        for prefix in prefixes {
            for (index, key) in self.keys.get_keys().iter().enumerate() {
                self.static_mask |= u64::from(key.as_array().starts_with(prefix)) << index;
            }
        }
    }

    /// Fails if the transaction is too large whatever its lookup tables contain.
    pub fn check_minimum_size(&self, has_lookup_tables: bool) -> Result<(), ValidationError> {
        let compile = |tables: &[LookupTable<'_>]| {
            self.compile(&Hash::default(), IntentKey([0; 16]), tables).map(|compiled| release_buffer(compiled.bytes))
        };
        if !has_lookup_tables {
            self.check_account_count()?;
            return check_transaction_size(self.compute_legacy_size(), MAX_TRANSACTION_BYTES);
        }
        let keys = self.keys.get_keys().iter().enumerate();
        let entries: Vec<_> =
            keys.filter(|(index, _)| self.static_mask >> index & 1 == 0).map(|(_, key)| **key).collect();
        // A table costs 34 bytes and an entry saves 31, so the smallest message loads either all keys or none.
        let compile_with = |entries| compile(&[LookupTable { entries, ..LookupTable::default() }]);
        compile_with(&[]).or_else(|_| compile_with(&entries))
    }

    fn check_account_count(&self) -> Result<(), ValidationError> {
        let name = "the number of distinct accounts, the intent address included,";
        ValidationError::check_size(name, self.keys.get_keys().len() + 1, MAX_ACCOUNT_COUNT)
    }

    /// Returns the size of the transaction without lookup tables.
    fn compute_legacy_size(&self) -> usize {
        let add_prefix = |length: usize| length + (length | 1).ilog(0x80) as usize + 1;
        let sizes =
            self.instructions.iter().map(|each| 1 + add_prefix(each.accounts.len()) + add_prefix(each.data.len()));
        let instruction_bytes = 1 + self.added_budget.map_or(0, |_| BUDGET_INSTRUCTION_BYTES) + sizes.sum::<usize>();
        // The intent address and the blockhash follow the header and the keys.
        let key_bytes = 4 + (self.keys.get_keys().len() + 2) * size_of::<Address>();
        1 + self.count_signers() * SIGNATURE_BYTES + key_bytes + instruction_bytes
    }

    /// Writes a legacy transaction if `tables` is empty, and a version 0 transaction otherwise.
    pub fn compile(
        &self,
        blockhash: &Hash,
        intent_key: IntentKey,
        tables: &[LookupTable<'_>],
    ) -> Result<CompiledTransaction, ValidationError> {
        self.check_account_count()?;
        let mut static_keys = self.sort_keys();
        let mut lookups = SmallVec::<[_; 2]>::new();
        for table in tables {
            lookups.extend(self.extract_lookup(table, &mut static_keys));
        }

        // Loaded keys follow the intent address: first the writable keys of all tables, then the read-only ones.
        let mut message_indexes: MessageIndexes = [0; _];
        let writable_entries = lookups.iter().flat_map(|lookup| &lookup.entries[..lookup.writable_count]);
        let readonly_entries = lookups.iter().flat_map(|lookup| &lookup.entries[lookup.writable_count..]);
        let loaded_keys = writable_entries.chain(readonly_entries).map(|(key_index, _)| key_index);
        let static_count = static_keys.len() as u8 + 1;
        (0..).zip(&static_keys).chain((static_count..).zip(loaded_keys)).for_each(|(message_index, key_index)| {
            message_indexes[usize::from(*key_index)] = message_index;
        });

        let mut bytes = take_buffer();
        let signer_count = self.count_signers();
        let message_offset = 1 + signer_count * SIGNATURE_BYTES;
        bytes.push(signer_count as u8);
        bytes.resize(message_offset, 0);
        if !tables.is_empty() {
            bytes.push(VERSION_0_PREFIX);
        }
        bytes.extend(self.create_header(&static_keys));
        bytes.push(static_count);
        self.write_keys(&mut bytes, &static_keys, intent_key);
        let account_keys = message_offset..bytes.len();
        bytes.extend_from_slice(blockhash.as_ref());

        let instructions_offset = bytes.len();
        self.write_instructions(&mut bytes, &message_indexes);
        let instructions = instructions_offset..bytes.len();

        if !tables.is_empty() {
            bytes.push(lookups.len() as u8);
            for lookup in &lookups {
                bytes.extend_from_slice(lookup.table_address.as_array());
                for entries in <[_; 2]>::from(lookup.entries.split_at(lookup.writable_count)) {
                    bytes.push(entries.len() as u8);
                    bytes.extend(entries.iter().map(|(_, entry_index)| entry_index));
                }
            }
        }
        debug_assert!(!tables.is_empty() || bytes.len() == self.compute_legacy_size());
        check_transaction_size(bytes.len(), MAX_TRANSACTION_BYTES)?;
        Ok(CompiledTransaction { bytes, account_keys, instructions })
    }

    /// Writes a version 1 transaction, with `budget` in its header.
    pub fn compile_version_1(
        &self,
        blockhash: &Hash,
        intent_key: IntentKey,
        budget: &ComputeBudget,
    ) -> Result<CompiledTransaction, ValidationError> {
        self.check_account_count()?;
        ValidationError::check_size("the number of signers", self.count_signers(), version_1::MAX_SIGNER_COUNT)?;
        let (keys, config) = (self.sort_keys(), TransactionConfig::from_budget(budget));
        let mut message_indexes: MessageIndexes = [0; _];
        (0..)
            .zip(&keys)
            .for_each(|(message_index, &key_index)| message_indexes[usize::from(key_index)] = message_index);
        let get_message_index = |key_index: &u8| message_indexes[usize::from(*key_index)];

        let mut bytes = take_buffer();
        bytes.push(VERSION_1_PREFIX);
        bytes.extend(self.create_header(&keys));
        bytes.extend(config.get_mask().to_le_bytes());
        bytes.extend_from_slice(blockhash.as_ref());
        bytes.extend([self.instructions.len() as u8, keys.len() as u8 + 1]);
        self.write_keys(&mut bytes, &keys, intent_key);
        let account_keys = version_1::KEYS_OFFSET..bytes.len();
        config.write_values(&mut bytes);
        // The check of the size rejects data whose length does not fit its field.
        for (instruction, program, accounts) in self.iter_references() {
            bytes.extend([get_message_index(program), accounts.len() as u8]);
            bytes.extend((instruction.data.len() as u16).to_le_bytes());
        }
        for (instruction, _, accounts) in self.iter_references() {
            bytes.extend(accounts.iter().map(get_message_index));
            bytes.extend_from_slice(&instruction.data);
        }
        let instructions = account_keys.end..bytes.len();
        bytes.resize(bytes.len() + self.count_signers() * SIGNATURE_BYTES, 0);
        check_transaction_size(bytes.len(), MAX_VERSION_1_BYTES)?;
        Ok(CompiledTransaction { bytes, account_keys, instructions })
    }

    /// Returns the numbers of signers, of read-only signers and of other read-only keys, the intent address included.
    fn create_header(&self, static_keys: &[u8]) -> [u8; 3] {
        let count_readonly = |keys: &[u8]| keys.iter().filter(|index| !self.is_writable(**index)).count() as u8;
        let (signers, other_keys) = static_keys.split_at(self.count_signers());
        [signers.len() as u8, count_readonly(signers), count_readonly(other_keys) + 1]
    }

    fn write_keys(&self, bytes: &mut Vec<u8>, static_keys: &[u8], intent_key: IntentKey) {
        let keys = self.keys.get_keys();
        for key_index in static_keys {
            bytes.extend_from_slice(keys[usize::from(*key_index)].as_array());
        }
        bytes.extend_from_slice(encode_intent_address(intent_key).as_array());
    }

    /// Returns each instruction with the key indexes of its program and of its accounts.
    fn iter_references(&self) -> impl Iterator<Item = (&Instruction, &u8, &[u8])> {
        let mut references = &self.references[..];
        self.instructions.iter().map(move |instruction| {
            let own_references;
            (own_references, references) = references.split_at(1 + instruction.accounts.len());
            (instruction, &own_references[0], &own_references[1..])
        })
    }

    fn is_writable(&self, key_index: u8) -> bool {
        self.writable_mask >> key_index & 1 == 1
    }

    /// Returns the key indexes in message order: the fee payer, then the signers and then the other keys, each with
    /// the writable ones first. Each of these four classes is sorted by raw bytes.
    fn sort_keys(&self) -> KeyIndexes {
        let keys = self.keys.get_keys();
        // One positive integer per key holds its class (2 bits), its first 23 bits and its index (6 bits).
        let mut ranks = [i32::MAX; MAX_ACCOUNT_COUNT];
        for (index, (rank, key)) in ranks.iter_mut().zip(keys).enumerate() {
            let prefix = u32::from_be_bytes(key.as_array().as_chunks().0[0]);
            let class = (!self.signer_mask >> index & 1) << 1 | !self.writable_mask >> index & 1;
            *rank = ((class as u32) << 29 | prefix >> 9 << 6 | index as u32) as i32;
        }
        ranks[usize::from(FEE_PAYER_INDEX)] = -1;
        // Counting the lower ranks vectorizes, whereas a sort of random keys mispredicts half of its branches.
        let mut positions = [0; MAX_ACCOUNT_COUNT];
        for (positions, own_ranks) in
            positions.as_chunks_mut::<16>().0.iter_mut().zip(ranks.as_chunks::<16>().0).take(keys.len().div_ceil(16))
        {
            for rank in &ranks[..keys.len()] {
                (0..16).for_each(|index| positions[index] += i32::from(*rank < own_ranks[index]));
            }
        }
        let mut sorted = KeyIndexes::from([0; MAX_ACCOUNT_COUNT]);
        (0..).zip(&positions[..keys.len()]).for_each(|(index, &position)| sorted[position as usize] = index);
        sorted.truncate(keys.len());
        let is_tied = |left: &u8, right: &u8| ranks[usize::from(*left)] >> 6 == ranks[usize::from(*right)] >> 6;
        if sorted.array_windows().any(|[left, right]| is_tied(left, right)) {
            sorted
                .chunk_by_mut(is_tied)
                .for_each(|tied| tied.sort_unstable_by_key(|index| keys[usize::from(*index)].as_array()));
        }
        sorted
    }

    /// Removes the keys that `table` provides from `static_keys`. Returns `None` if it provides none.
    fn extract_lookup(&self, table: &LookupTable<'_>, static_keys: &mut KeyIndexes) -> Option<TableLookup> {
        let mut entry_indexes = [None; MAX_ACCOUNT_COUNT];
        for (entry_index, entry) in table.entries.iter().enumerate() {
            if let Some(key_index) = self.keys.find_index(entry).filter(|index| self.static_mask >> index & 1 == 0) {
                entry_indexes[usize::from(key_index)].get_or_insert(entry_index as u8);
            }
        }
        let mut entries = ArrayVec::new();
        static_keys.retain(|key_index| {
            let entry_index = entry_indexes[usize::from(*key_index)];
            entry_index.inspect(|entry_index| entries.push((*key_index, *entry_index))).is_none()
        });
        let writable_count = entries.partition_point(|(key_index, _)| self.is_writable(*key_index));
        (!entries.is_empty()).then_some(TableLookup { table_address: table.address, entries, writable_count })
    }

    fn write_instructions(&self, bytes: &mut Vec<u8>, message_indexes: &MessageIndexes) {
        let get_message_index = |key_index: &u8| message_indexes[usize::from(*key_index)];
        bytes.push((self.instructions.len() + self.added_budget.map_or(0, |_| BUDGET_INSTRUCTION_COUNT)) as u8);
        if let Some((key_index, budget)) = &self.added_budget {
            bytes.extend([get_message_index(key_index), 0, 5, SET_COMPUTE_UNIT_LIMIT_TAG]);
            bytes.extend(budget.compute_unit_limit.to_le_bytes());
            bytes.extend([get_message_index(key_index), 0, 9, SET_COMPUTE_UNIT_PRICE_TAG]);
            bytes.extend(budget.compute_unit_price.to_le_bytes());
        }

        for (instruction, program, accounts) in self.iter_references() {
            bytes.push(get_message_index(program));
            write_varint(bytes, accounts.len() as u64);
            bytes.extend(accounts.iter().map(get_message_index));
            write_prefixed_bytes(bytes, &instruction.data);
        }
    }
}
