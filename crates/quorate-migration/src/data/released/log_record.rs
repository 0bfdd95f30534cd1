//! The records of a released log: a version byte, a variant and its fields, in postcard's encoding. One log can hold
//! records of several versions. The types here mirror the released layouts, and so must not change.

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use quorate_types::{IntentKey, Slot, TokenId};
use serde::{Deserialize, Serialize};

use super::outcome::ReleasedOutcome;

const EXECUTOR_LIMIT: usize = 7;
/// The first byte of a record that describes the outcome store.
const STORE_FINGERPRINT_TAG: u8 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    Fee,
    Transfer,
    Mint([u8; 32]),
}

/// One resource of one API token, or of all tokens together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Budget {
    pub token: Option<TokenId>,
    pub resource: Resource,
}

/// What has landed in the period that contains the Unix time `updated_s`. The greatest value is the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    pub updated_s: u64,
    pub spent: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestSummary {
    pub token: Option<TokenId>,
    pub pinned_slot: Slot,
    #[serde(with = "postcard::fixint::le")]
    pub action_hash: u64,
    /// The first bytes of the signature, if the request was built.
    pub signature_head: Option<[u8; 8]>,
    pub charge: Vec<(Resource, u64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum IntentKind {
    Ordinary,
    SlotBound(Slot),
    DryRun,
}

#[derive(Debug, Deserialize)]
struct Vote {
    _request_hash: [u8; 8],
    _digest: [u8; 16],
    expiry_slot: Slot,
    _fingerprint: [u16; 8],
    _excluded: u8,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Close {
    max_expiry_slot: Slot,
    pub reason_number: u8,
    _has_lost_votes: bool,
}

#[derive(Debug, Deserialize)]
pub struct Record {
    ballots: Vec<Option<Vote>>,
    pub close: Option<Close>,
}

impl Record {
    pub fn is_empty(&self) -> bool {
        self.ballots.is_empty() && self.close.is_none()
    }

    pub fn get_max_expiry_slot(&self) -> Slot {
        let vote_expiries = self.ballots.iter().flatten().map(|vote| vote.expiry_slot);
        vote_expiries.chain(self.close.map(|close| close.max_expiry_slot)).max().unwrap_or(0)
    }
}

#[derive(Debug, Default)]
pub struct Progress {
    /// The disk has completed `init` or a recovery, and no peer has proven it old.
    pub is_complete: bool,
    pub followed_slot: Slot,
    /// A store with fewer sequence numbers has lost outcomes.
    pub outcome_count: u64,
    pub retention_floor: Slot,
    /// They include the retired ones whose transactions could still land.
    pub fee_payers: Vec<[u8; 32]>,
    /// A recovery has not received some outcomes, because their source's records were damaged.
    pub has_inherited_damage: bool,
}

#[derive(Debug)]
pub enum LogRecord {
    /// Version 1 has no `kind`, and version 2 no `requests`.
    Intent {
        key: IntentKey,
        kind: Option<IntentKind>,
        record: Record,
        requests: Vec<RequestSummary>,
    },
    Outcome(ReleasedOutcome),
    Progress(Progress),
    Counters(BTreeMap<Budget, Counter>),
    /// The token of a call that has closed an intent without a request.
    CloseToken(IntentKey, TokenId),
    /// A record of which the new format keeps nothing.
    Other,
}

impl LogRecord {
    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        match *bytes {
            [STORE_FINGERPRINT_TAG, ..] => Ok(Self::Other),
            [version @ (1..=3 | 6), variant, ref fields @ ..] => {
                Self::decode_fields(version, variant, &mut Input(fields))
                    .with_context(|| format!("cannot decode a log record of version {version}, variant {variant}"))
            }
            _ => bail!("a log record has the version {:?}, which no release has written", bytes.first()),
        }
    }

    fn decode_fields(version: u8, variant: u8, input: &mut Input) -> anyhow::Result<Self> {
        Ok(match variant {
            0 => {
                let (key, kind) = (input.take_value()?, input.take_if(version >= 2)?);
                let (_deadline_ms, record): (u64, _) = input.take_value()?;
                Self::Intent { key, kind, record, requests: input.take_if(version >= 3)?.unwrap_or_default() }
            }
            1 => Self::Outcome(ReleasedOutcome::decode(input.take_value()?).context("invalid outcome length")?),
            2 => Self::Progress(decode_progress(version, input)?),
            3 => Self::Counters(input.take_value()?),
            4 => Self::Counters(input.take_value::<(IntentKey, _)>()?.1),
            8 => Self::CloseToken(input.take_value()?, input.take_value()?),
            5..=7 | 9 => Self::Other,
            _ => bail!("unknown variant"),
        })
    }
}

fn decode_progress(version: u8, input: &mut Input) -> anyhow::Result<Progress> {
    type Incarnation = (Slot, u64, u64);
    type Position = (Incarnation, u64);
    type Positions = [Position; EXECUTOR_LIMIT];
    type WatchedFeePayer = ([u8; 32], u8, u8, Option<Slot>);
    type Checkpoint = (Slot, Slot, Positions);

    let (is_complete, _has_unknown_landing): (bool, bool) = input.take_value()?;
    input.take_value::<([Incarnation; EXECUTOR_LIMIT], Position, Positions, Positions, Vec<Position>)>()?;
    let (followed_slot, outcome_count, retention_floor) = input.take_value()?;
    let (fee_payers, _reporters): (Vec<WatchedFeePayer>, u8) = input.take_if(version >= 2)?.unwrap_or_default();
    let damage = input.take_if::<(Option<Checkpoint>, bool, BTreeMap<u64, bool>)>(version >= 6)?;
    Ok(Progress {
        is_complete,
        followed_slot,
        outcome_count,
        retention_floor,
        fee_payers: fee_payers.into_iter().map(|(address, ..)| address).collect(),
        has_inherited_damage: damage.is_some_and(|(_, _, hashes)| !hashes.is_empty()),
    })
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn take_value<T: Deserialize<'a>>(&mut self) -> postcard::Result<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0)?;
        Ok(value)
    }

    fn take_if<T: Deserialize<'a>>(&mut self, is_present: bool) -> postcard::Result<Option<T>> {
        is_present.then(|| self.take_value()).transpose()
    }
}
