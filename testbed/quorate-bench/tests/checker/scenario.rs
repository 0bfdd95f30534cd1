//! Builds the evidence of a small run on the `global` topology. Times are milliseconds after the warm-up.

use std::path::Path;

use quorate_bench::checker::{
    AppliedFault, Arrival, CheckOptions, CheckReport, ExpectedTransactions, Timeline, Verdict, ViolationKind,
    check_arrivals,
};
use quorate_bench::load::clock::{ClockSample, convert_ms_to_us};
use quorate_bench::load::history::{
    Attempt, Header, HistoryWriter, Purpose, Record, RequestContent, Response, SignaturePrefix,
};
use quorate_bench::load::workload::{ActionKind, Workload};
use quorate_cluster::{DroppedSubmission, Fault, FaultKind};
use quorate_simulated_ledger::market::{Market, corrupt_prices, get_testbed_limits};
use quorate_transaction::{
    FeePayer, SlotWindow, StrategyRegistry, TransactionBuilder, TransactionOptions, encode_body,
};
use quorate_types::{BuiltTransaction, IntentKey, Request, RequestFlags, Slot};

pub const ORIGIN_MS: f64 = 1_800_000_000_000.0;
/// The slot that ends at the origin.
const ORIGIN_SLOT: Slot = 320;
pub const US_EAST: u8 = 0;
pub const AP_NORTHEAST: u8 = 2;
pub const US_EAST_1: u8 = 0;
pub const EU_CENTRAL_1: u8 = 2;

pub struct Scenario {
    pub header: Header,
    pub attempts: Vec<Attempt>,
    pub arrivals: Vec<Arrival>,
    /// Copies that the emulator dropped, each with the time of its send.
    pub dropped: Vec<Arrival>,
    pub timeline: Timeline,
    /// If set, each region has its own history, on a clock that is this far ahead of the ledger's.
    pub clock_leads_ms: Option<[f64; 3]>,
    market: Market,
    builder: TransactionBuilder,
}

pub fn to_unix_us(time_ms: f64) -> i64 {
    convert_ms_to_us(ORIGIN_MS) + convert_ms_to_us(time_ms)
}

pub fn to_answer(arrival: &Arrival) -> Response {
    Response::Submitted {
        signature: SignaturePrefix::from_signature(&arrival.signature),
        slot: arrival.slot,
        is_conflict: false,
    }
}

/// Returns a trigger with the newest slot as its pin.
pub fn create_trigger(intent_number: u64, region_index: u8, time_ms: f64) -> Attempt {
    let pinned_slot = (ORIGIN_SLOT as f64 + time_ms / 400.0).floor() as Slot;
    Attempt {
        content: RequestContent {
            kind: ActionKind::ALL[intent_number as usize % 3],
            account_index: 7,
            pinned_slot,
            has_tip: false,
        },
        deadline_ms: (ORIGIN_MS + time_ms) as u64 + 300,
        lag_us: 20,
        response_delay_us: 5_000_000,
        ..Attempt::new(Purpose::Trigger, intent_number, region_index, to_unix_us(time_ms))
    }
}

impl Scenario {
    pub fn new() -> Self {
        let text = "warmup_s = 2\nduration_s = 10\ntopology = 'global'\n[load]\naccount_count = 20\n[[phase]]";
        let workload = Workload::parse(text, Path::new(".")).unwrap();
        let fee_payers = vec![FeePayer::from_seed([1; 32])];
        Self {
            header: Header {
                run_id: 1,
                origin_us: to_unix_us(0.0),
                market_seed: 5,
                workload,
                region_name: None,
                part: Default::default(),
            },
            attempts: Vec::new(),
            arrivals: Vec::new(),
            dropped: Vec::new(),
            timeline: Timeline::default(),
            clock_leads_ms: None,
            market: Market::new(5, 20),
            builder: TransactionBuilder::new(fee_payers, 8, 150, get_testbed_limits(), StrategyRegistry::new())
                .unwrap(),
        }
    }

    /// Builds and signs the request from a full snapshot, as an executor does.
    pub fn build_transaction(&self, attempt: &Attempt, has_corrupt_prices: bool) -> BuiltTransaction {
        let pinned_slot = attempt.content.pinned_slot;
        let mut snapshot = self.market.get_snapshot(pinned_slot);
        if has_corrupt_prices {
            corrupt_prices(&mut snapshot.accounts);
        }
        let key = IntentKey::from_intent_id(&self.header.to_intent_id(attempt));
        let body = encode_body(&attempt.content.to_action(&self.market), &TransactionOptions::default()).unwrap();
        let request = Request {
            key,
            pinned_slot,
            deadline_ms: attempt.deadline_ms,
            flags: RequestFlags::default(),
            token: None,
            body,
            metadata: Default::default(),
        };
        self.builder.build(&request, &SlotWindow::from_snapshot(&snapshot)).unwrap()
    }

    pub fn build_arrival(&self, attempt: &Attempt, sender: u8, time_ms: f64, has_corrupt_prices: bool) -> Arrival {
        let built = self.build_transaction(attempt, has_corrupt_prices);
        Arrival {
            key: IntentKey::from_intent_id(&self.header.to_intent_id(attempt)),
            time_us: to_unix_us(time_ms),
            send_stall_us: 0,
            sender,
            verdict: Verdict::Accepted,
            slot: attempt.content.pinned_slot + 1,
            size_bytes: built.bytes.len() as u16,
            signature: built.signature,
            digest: built.digest,
        }
    }

    /// Adds `attempt` with the answer `submitted`, and its landing at `time_ms`.
    pub fn add_landing(&mut self, attempt: Attempt, sender: u8, time_ms: f64) -> Arrival {
        let arrival = self.build_arrival(&attempt, sender, time_ms, false);
        self.add_arrival(attempt, arrival);
        arrival
    }

    pub fn add_arrival(&mut self, attempt: Attempt, arrival: Arrival) {
        self.arrivals.push(arrival);
        self.attempts.push(Attempt { response: to_answer(&arrival), ..attempt });
    }

    pub fn add_fault(&mut self, kind: FaultKind, targets: &[&str], start_ms: f64, end_ms: f64) {
        let [start_ms, end_ms] = [start_ms, end_ms].map(|time_ms| [ORIGIN_MS + time_ms, ORIGIN_MS + time_ms + 1.0]);
        self.timeline.faults.push(AppliedFault { fault: Fault::new(kind, targets), start_ms, end_ms });
    }

    fn write_history(&self, path: &Path, region: Option<(usize, f64)>) {
        let region_name = region.map(|(index, _)| self.header.workload.topology.get_region_name(index).to_owned());
        let writer = HistoryWriter::create(path, &Header { region_name, ..self.header.clone() }).unwrap();
        let (history, lead_ms) = (writer.get_sender(), region.map_or(0.0, |(_, lead_ms)| lead_ms));
        for attempt in self
            .attempts
            .iter()
            .filter(|attempt| region.is_none_or(|(index, _)| index == usize::from(attempt.region_index)))
        {
            history.append(Record::Attempt(Attempt {
                scheduled_at_us: attempt.scheduled_at_us + convert_ms_to_us(lead_ms),
                deadline_ms: attempt.deadline_ms.saturating_add_signed(lead_ms as i64),
                ..*attempt
            }));
        }
        for time_ms in (-3_000..20_000).step_by(100).map(f64::from).filter(|_| region.is_some()) {
            let [sent_at_us, received_at_us] = [-1.0, 1.0].map(|delay_ms| to_unix_us(time_ms + lead_ms + delay_ms));
            history.append(Record::ClockSample(ClockSample {
                sent_at_us,
                ledger_time_us: to_unix_us(time_ms),
                received_at_us,
            }));
        }
        writer.finish().unwrap();
    }

    pub fn try_check(&self) -> anyhow::Result<CheckReport> {
        let directory = tempfile::tempdir().unwrap();
        let regions =
            self.clock_leads_ms.map_or(vec![None], |leads_ms| leads_ms.into_iter().enumerate().map(Some).collect());
        let history_paths: Vec<_> = (0..regions.len()).map(|index| directory.path().join(index.to_string())).collect();
        history_paths.iter().zip(regions).for_each(|(path, region)| self.write_history(path, region));
        let slot_end_times_us =
            (0..400).map(|slot| to_unix_us((f64::from(slot) - ORIGIN_SLOT as f64) * 400.0)).collect();
        let builder = self.builder.get_message_builder().clone();
        let (dropped_path, mut bytes) =
            (directory.path().join("dropped"), DroppedSubmission::get_file_header().to_vec());
        for &Arrival { key, time_us, send_stall_us, sender, signature, digest, .. } in &self.dropped {
            DroppedSubmission {
                sent_at_ns: time_us as u64 * 1000,
                send_stall_us,
                sender_index: sender,
                key,
                digest,
                signature,
            }
            .encode(&mut bytes);
        }
        std::fs::write(&dropped_path, bytes).unwrap();
        let options = CheckOptions {
            history_paths: &history_paths,
            timeline: &Timeline { dropped_submissions_path: Some(dropped_path), ..self.timeline.clone() },
            temporary_directory: directory.path(),
            has_all_requests: true,
            clock_tolerance_ms: 0.0,
        };
        let expected = ExpectedTransactions::new(self.market.clone(), builder, 150, slot_end_times_us);
        check_arrivals(&options, &expected, self.arrivals.chunks(2).map(|part| part.iter().copied().map(Ok)).collect())
    }

    pub fn check(&self) -> CheckReport {
        self.try_check().unwrap()
    }

    #[track_caller]
    pub fn assert_violations(&self, expected: &[ViolationKind]) -> CheckReport {
        let report = self.check();
        let kinds: Vec<_> = report.violations.iter().map(|violation| violation.kind).collect();
        assert_eq!(kinds, expected, "violations={:#?}", report.violations);
        report
    }
}
