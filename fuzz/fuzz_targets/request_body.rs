//! A request's body, through the decoder and through the message builder.
#![no_main]

use std::sync::LazyLock;

use quorate_simulated_ledger::market::{Market, get_testbed_limits};
use quorate_transaction::{
    FeePayer, MessageBuilder, SlotState, StrategyRegistry, decode_body, encode_body, parse_transaction,
};
use quorate_types::{IntentKey, Request, Slot};

const SLOT: Slot = 300;

static STATE: LazyLock<SlotState> = LazyLock::new(|| SlotState::from_snapshot(&Market::new(1, 16).get_snapshot(SLOT)));
static BUILDER: LazyLock<MessageBuilder> = LazyLock::new(|| {
    let fee_payers = vec![FeePayer::from_seed([1; 32]).get_address()];
    MessageBuilder::new(fee_payers, 8, 150, get_testbed_limits(), StrategyRegistry::default()).unwrap()
});

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok((action, options)) = decode_body(data)
        && let Ok(body) = encode_body(&action, &options)
    {
        assert_eq!(decode_body(&body).ok(), Some((action, options)));
    }
    let (key, body) = (IntentKey([1; 16]), data.to_vec().into());
    let request = Request {
        key,
        pinned_slot: SLOT,
        deadline_ms: 0,
        flags: Default::default(),
        token: None,
        metadata: Default::default(),
        body,
    };
    if let Ok(message) = BUILDER.build_message(&request, &STATE) {
        let built = message.attach_signature(quorate_types::Signature([0; 64]));
        assert!(parse_transaction(&built.bytes).is_ok());
    }
});
