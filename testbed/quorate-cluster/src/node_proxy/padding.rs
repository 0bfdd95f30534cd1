//! Strangers' transactions, in the form that `getBlock` gives with `transactionDetails: "accounts"`.

use std::io::{self, Write};

use flate2::write::DeflateEncoder;
use flate2::{Compression, Crc};
use itertools::Itertools;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

/// Most keys of a real block recur, which decides how well it compresses.
const DISTINCT_KEY_COUNT: usize = 4000;
const STATIC_KEY_COUNT: usize = 10;
const KEY_COUNT: usize = 20;

/// The header of RFC 1952 without optional fields, and an empty final block of RFC 1951.
const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const FINAL_BLOCK: [u8; 2] = [3, 0];

/// It is compressed once, because five blocks per second for each executor would take more than a core.
pub(super) struct Padding {
    pub text: String,
    compressed: (Vec<u8>, Crc),
}

impl Padding {
    pub fn new(byte_count: usize) -> io::Result<Self> {
        let text = create_padding(byte_count);
        Ok(Self { compressed: compress_part(&text)?, text })
    }

    /// Returns the gzip encoding of `parts`, joined by the padding.
    pub fn join_compressed(&self, parts: &[&str]) -> io::Result<Vec<u8>> {
        let parts: Vec<_> = parts.iter().map(|part| compress_part(part)).collect::<io::Result<_>>()?;
        let (mut output, mut crc) = (GZIP_HEADER.to_vec(), Crc::new());
        for (blocks, part_crc) in Itertools::intersperse(parts.iter(), &self.compressed) {
            output.extend_from_slice(blocks);
            crc.combine(part_crc);
        }
        output.extend([&FINAL_BLOCK[..], &crc.sum().to_le_bytes(), &crc.amount().to_le_bytes()].concat());
        Ok(output)
    }
}

/// Returns deflate blocks that end at a byte and are not final, so that others can follow.
fn compress_part(text: &str) -> io::Result<(Vec<u8>, Crc)> {
    let (mut encoder, mut crc) = (DeflateEncoder::new(Vec::new(), Compression::fast()), Crc::new());
    encoder.write_all(text.as_bytes())?;
    crc.update(text.as_bytes());
    Ok((encoder.flush_finish()?, crc))
}

/// Returns at least `byte_count` bytes of JSON values, separated by commas.
fn create_padding(byte_count: usize) -> String {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_parts_decompress_to_their_text() {
        let padding = Padding::new(100_000).unwrap();
        for parts in [&["{}"][..], &["[", "]"], &["", ",", ""]] {
            let bytes = padding.join_compressed(parts).unwrap();
            let text = io::read_to_string(flate2::read::GzDecoder::new(&bytes[..])).unwrap();
            assert_eq!(text, parts.join(&padding.text));
        }
    }
}
