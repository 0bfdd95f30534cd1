//! Built messages equal those of `solana_message` with the intent address appended, byte for byte.

use proptest::collection::vec;
use proptest::prelude::*;
use quorate_transaction::programs::COMPUTE_BUDGET_PROGRAM;
use quorate_transaction::{
    AccountMeta, Action, Address, Instruction, Limits, MAX_TRANSACTION_BYTES, RefusalReason, TransactionOptions,
    encode_intent_address,
};
use quorate_types::{BuildError, IntentKey};
use solana_message::{AddressLookupTableAccount, Message, VersionedMessage, v0};

use crate::fixture::*;

fn compile_with_solana(instructions: &[Instruction], tables: &[AddressLookupTableAccount]) -> Vec<u8> {
    let budget = [
        create_instruction(COMPUTE_BUDGET_PROGRAM, &[2, 0x10, 0x27, 0, 0]),
        create_instruction(COMPUTE_BUDGET_PROGRAM, &[3, 0xd2, 0x04, 0, 0, 0, 0, 0, 0]),
    ];
    let instructions = [&budget, instructions].concat();
    let (fee_payer, blockhash) = (get_fee_payer_address(0), get_blockhash(SLOT + 8 - 150));
    let mut message = match tables {
        [] => VersionedMessage::Legacy(Message::new_with_blockhash(&instructions, Some(&fee_payer), &blockhash)),
        _ => VersionedMessage::V0(v0::Message::try_compile(&fee_payer, &instructions, tables, blockhash).unwrap()),
    };
    let (header, keys, compiled) = match &mut message {
        VersionedMessage::Legacy(message) => {
            (&mut message.header, &mut message.account_keys, &mut message.instructions)
        }
        VersionedMessage::V0(message) => (&mut message.header, &mut message.account_keys, &mut message.instructions),
        VersionedMessage::V1(_) => unreachable!(),
    };
    let loaded_indexes = compiled.iter_mut().flat_map(|entry| &mut entry.accounts);
    loaded_indexes.filter(|index| usize::from(**index) >= keys.len()).for_each(|index| *index += 1);
    header.num_readonly_unsigned_accounts += 1;
    keys.push(encode_intent_address(IntentKey::from_intent_id(INTENT_ID)));
    message.serialize()
}

/// Generates the keys that the executor adds or signs with.
fn generate_frame_account() -> impl Strategy<Value = AccountMeta> + Clone {
    let keys = (0..4).map(get_authority_address).chain([get_fee_payer_address(0), COMPUTE_BUDGET_PROGRAM]);
    (prop::sample::select(keys.collect::<Vec<_>>()), any::<[bool; 2]>()).prop_map(
        |(pubkey, [is_signer, is_writable])| AccountMeta {
            pubkey,
            is_signer: is_signer && pubkey != COMPUTE_BUDGET_PROGRAM,
            is_writable,
        },
    )
}

fn generate_table() -> impl Strategy<Value = Vec<Address>> {
    let entry = prop_oneof![9 => generate_address(), 1 => generate_frame_account().prop_map(|account| account.pubkey)];
    prop_oneof![4 => vec(entry.clone(), 0..30), 1 => vec(entry, 256)]
}

proptest! {
    #![proptest_config(create_config(3_000))]

    #[test]
    fn message_equals_solana_message(
        mut instructions in generate_instructions(),
        frame_accounts in vec(generate_frame_account(), 0..6),
        table_entries in vec(generate_table(), 0..4),
    ) {
        instructions[0].accounts.extend(frame_accounts);
        let tables: Vec<_> = (0xc0..)
            .zip(table_entries)
            .map(|(byte, addresses)| AddressLookupTableAccount { key: Address::new_from_array([byte; 32]), addresses })
            .collect();
        let expected = compile_with_solana(&instructions, &tables);

        let allowed_programs = instructions.iter().map(|instruction| instruction.program_id).collect();
        let builder = create_builder(Limits { allowed_programs, ..Limits::default() });
        let accounts: Vec<_> = tables.iter().map(|table| (table.key, create_table_account(&table.addresses))).collect();
        let action = Action::Instructions { instructions, lookup_tables: tables.iter().map(|table| table.key).collect() };
        let options = TransactionOptions { compute_unit_limit: Some(10_000), ..Default::default() };
        let actual = builder.build_message(&create_request(&action, &options), create_window(&accounts).get_newest_state());
        let validation = builder.validate(&action, &options);

        let signer_count = usize::from(expected[usize::from(!tables.is_empty())]);
        if 1 + 64 * signer_count + expected.len() <= MAX_TRANSACTION_BYTES {
            prop_assert_eq!(actual?.get_message().to_vec(), expected);
            prop_assert!(validation.is_ok());
        } else {
            prop_assert_eq!(actual, Err(BuildError::Refused(RefusalReason::TransactionTooLarge)));
            prop_assert!(validation.is_err() || !tables.is_empty());
        }
    }
}
