//! A signed transaction in the ledger's wire format, and an intent key in hex.
#![no_main]

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = quorate_transaction::parse_transaction(data);
    if let Some(key) = quorate_types::IntentKey::from_hex(data) {
        assert!(key.to_string().as_bytes().eq_ignore_ascii_case(data));
    }
});
