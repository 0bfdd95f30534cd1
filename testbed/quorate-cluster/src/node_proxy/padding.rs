//! Strangers' transactions, in the form that `getBlock` gives with `transactionDetails: "accounts"`.

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// Most keys of a real block recur, which decides how well it compresses.
const DISTINCT_KEY_COUNT: usize = 4000;
const STATIC_KEY_COUNT: usize = 10;
const KEY_COUNT: usize = 20;

/// Returns at least `byte_count` bytes of JSON values, separated by commas.
pub(super) fn create_padding(byte_count: usize) -> String {
    let mut random = StdRng::seed_from_u64(1);
    let keys: Vec<_> =
        (0..DISTINCT_KEY_COUNT).map(|_| bs58::encode(random.random::<[u8; 32]>()).into_string()).collect();
    let mut without_metadata = create_entry(&keys, &mut random);
    without_metadata["meta"] = Value::Null;
    let of_later_version = json!({"transaction": ["AQID", "base64"], "meta": {"fees": [5000]}, "version": 2});
    let mut text = format!("{without_metadata},{of_later_version}");
    while text.len() < byte_count {
        text += &format!(",{}", create_entry(&keys, &mut random));
    }
    text
}

fn create_entry(keys: &[String], random: &mut StdRng) -> Value {
    let describe_key = |(index, key)| {
        let source = if index < STATIC_KEY_COUNT { "transaction" } else { "lookupTable" };
        json!({"pubkey": key, "signer": index == 0, "source": source, "writable": index % 2 == 0})
    };
    let account_keys = keys.choose_multiple(random, KEY_COUNT).enumerate().map(describe_key).collect_vec();
    let balances = (0..KEY_COUNT).map(|_| random.random::<u32>()).collect_vec();
    json!({
        "transaction": {"signatures": [bs58::encode(random.random::<[u8; 64]>()).into_string()], "accountKeys": account_keys},
        "meta": {"err": null, "status": {"Ok": null}, "fee": 5000, "preBalances": balances, "postBalances": balances},
        "version": 0,
    })
}
