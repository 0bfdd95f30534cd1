//! History files: what clients sent and what they got back.
//!
//! A file is an 8-byte magic, a `u32` version, a `u32` header length, a JSON [`Header`], and then 64-byte records in
//! the order of completion. Integers are little-endian.

mod reader;
mod record;
#[cfg(test)]
mod tests;
mod writer;

pub use reader::HistoryReader;
pub use record::{Attempt, Purpose, RECORD_BYTES, Record, RequestContent, Response, SignaturePrefix};
pub use writer::{HistorySender, HistoryWriter};

use std::fmt::Write;

use quorate_cluster::Groups;
use quorate_types::{IntentKey, PartitionMap};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::load::workload::{KindShares, Workload};

const MAGIC: &[u8; 8] = b"QRTHISTO";
const FORMAT_VERSION: u32 = 1;
const MAX_ID_BYTES: usize = 38;

/// The description of a run. The generators of one run differ only in `region_name` and `part`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// The prefix of every intent id, which separates runs against one cluster.
    pub run_id: u64,
    /// Unix time of the end of the warm-up, on the generator's clock.
    pub origin_us: i64,
    /// The ledger's seed, from which the actions derive.
    pub market_seed: u64,
    pub workload: Workload,
    /// The region whose share this file holds, with clock samples. `None` for all regions on the ledger's machine.
    pub region_name: Option<String>,
    #[serde(default)]
    pub part: GeneratorPart,
}

/// One of several generators that divide a region's triggers, written as in `2/4`. The default has all triggers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratorPart {
    /// From 1.
    number: u8,
    pub count: u8,
}

impl Default for GeneratorPart {
    fn default() -> Self {
        Self { number: 1, count: 1 }
    }
}

impl GeneratorPart {
    /// The low bits of `intent_number` select the generator's thread.
    pub fn has_intent(self, intent_number: u64) -> bool {
        self.count == 1 || (intent_number >> 32) % u64::from(self.count) + 1 == u64::from(self.number)
    }
}

impl std::str::FromStr for GeneratorPart {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse =
            |(number, count): (&str, &str)| Some(Self { number: number.parse().ok()?, count: count.parse().ok()? });
        let part = text.split_once('/').and_then(parse).filter(|part| (1..=part.count).contains(&part.number));
        part.ok_or("expected NUMBER/COUNT with a number from 1 to the count, and a count of at most 255")
    }
}

impl std::fmt::Display for GeneratorPart {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}/{}", self.number, self.count)
    }
}

impl Header {
    pub fn to_intent_id(&self, attempt: &Attempt) -> String {
        let mut intent_id = String::with_capacity(MAX_ID_BYTES);
        self.write_intent_id(attempt, &mut intent_id);
        intent_id
    }

    /// Replaces the content of `intent_id`.
    pub fn write_intent_id(&self, attempt: &Attempt, intent_id: &mut String) {
        intent_id.clear();
        match attempt.purpose {
            Purpose::Preloaded => intent_id.push_str(&quorate_storage::to_preloaded_intent_id(attempt.intent_number)),
            _ => write!(intent_id, "load/{:x}/{:016x}", self.run_id, attempt.intent_number).expect("a string grows"),
        }
    }

    /// Returns `attempt` as a JSON object, for tools that do not read the binary format. The other parameters are
    /// those of the workload.
    pub fn format_attempt(
        &self,
        attempt: &Attempt,
        groups: &Groups,
        partition_map: &PartitionMap,
    ) -> serde_json::Value {
        let intent_id = self.to_intent_id(attempt);
        let owner = partition_map.find_owner(IntentKey::from_intent_id(&intent_id));
        let topology = &groups.get_topologies()[owner.0 as usize];
        let mut object = json!({
            "intent_id": intent_id,
            "purpose": attempt.purpose,
            "region": topology.get_region_names().nth(attempt.region_index.into()),
            "scheduled_at_us": attempt.scheduled_at_us,
            "sent_at_us": attempt.get_sent_at_us(),
            "answered_at_us": attempt.get_answered_at_us(),
            "status": attempt.response.to_code(),
            "executor": attempt.executor_index.and_then(|index| topology.get_executor_names().get(usize::from(index))),
        });
        if attempt.has_request() {
            object["kind"] = KindShares::NAMES[attempt.content.kind as usize].into();
            object["account_index"] = attempt.content.account_index.into();
            object["pinned_slot"] = attempt.content.pinned_slot.into();
            object["has_tip"] = attempt.content.has_tip.into();
            object["priority"] = attempt.priority.to_name().into();
            object["deadline_ms"] = attempt.deadline_ms.into();
        }
        match attempt.response {
            Response::Submitted { signature, slot, is_conflict } => {
                object["signature_prefix"] = signature.to_string().into();
                object["slot"] = slot.into();
                object["conflict"] = is_conflict.into();
            }
            Response::Refused(reason) => object["reason"] = reason.to_code().into(),
            _ => {}
        }
        object
    }
}
