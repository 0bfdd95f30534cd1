//! Times the checker on a synthetic correct run at 40,000 intents/s with 1.5 copies per intent.
//!
//! Usage: `cargo run --release -p quorate-checker --example check_benchmark -- DURATION_S [DIRECTORY]`

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, ensure};
use itertools::Itertools;
use quorate_bench::checker::{Arrival, CheckOptions, ExpectedTransactions, Timeline, Verdict, check_arrivals};
use quorate_bench::load::history::{
    Attempt, Header, HistoryWriter, Purpose, Record, RequestContent, Response, SignaturePrefix,
};
use quorate_bench::load::schedule::{Schedule, SlotGrid, Trigger, compute_stream_count};
use quorate_bench::load::workload::Workload;
use quorate_simulated_ledger::market::{Market, get_testbed_limits};
use quorate_transaction::{FeePayer, MessageBuilder, SlotState, StrategyRegistry, TransactionOptions, encode_body};
use quorate_types::{Digest, IntentKey, Request, RequestFlags, Signature, Slot};
use rayon::prelude::*;

const ORIGIN_US: i64 = 1_800_000_000_000_000;
const ORIGIN_SLOT: Slot = 300;
const GRID: SlotGrid = SlotGrid { slot_us: 400_000, boundary_us: 0 };
const FEE_PAYER_SEED: [u8; 32] = [9; 32];

fn create_attempt(trigger: &Trigger) -> Attempt {
    let pinned_slot = ORIGIN_SLOT + (trigger.time_us / GRID.slot_us) as Slot;
    Attempt {
        content: RequestContent {
            kind: trigger.kind,
            account_index: trigger.account_index,
            pinned_slot,
            has_tip: false,
        },
        deadline_ms: (ORIGIN_US + trigger.time_us) as u64 / 1000 + 300,
        response_delay_us: 250_000,
        ..Attempt::new(Purpose::Trigger, trigger.intent_number, trigger.region_index, ORIGIN_US + trigger.time_us)
    }
}

/// Returns the triggers of all streams in the order of time.
fn merge_streams(workload: &Workload) -> impl Iterator<Item = Trigger> + Send {
    let streams = (0..compute_stream_count(workload, GRID.slot_us)).map(|index| Schedule::new(workload, GRID, index));
    streams.kmerge_by(|first, second| first.time_us < second.time_us)
}

/// Writes the history, and returns each intent's key, signature and digest in the order of the schedule.
fn write_history(
    path: &Path,
    header: &Header,
    market: &Market,
    builder: &MessageBuilder,
) -> anyhow::Result<Vec<(IntentKey, Signature, Digest)>> {
    let (writer, fee_payer) = (HistoryWriter::create(path, header)?, FeePayer::from_seed(FEE_PAYER_SEED));
    let mut attempts = merge_streams(&header.workload).map(|trigger| create_attempt(&trigger)).peekable();
    let (mut state, mut digests) = (SlotState::from_snapshot(&market.get_snapshot(ORIGIN_SLOT)), Vec::new());
    while attempts.peek().is_some() {
        let pinned_slot = state.get_slot();
        let batch: Vec<_> =
            std::iter::from_fn(|| attempts.next_if(|attempt| attempt.content.pinned_slot == pinned_slot)).collect();
        digests.par_extend(batch.par_iter().map(|attempt| {
            let key = IntentKey::from_intent_id(&header.to_intent_id(attempt));
            let body = encode_body(&attempt.content.to_action(market), &TransactionOptions::default())
                .expect("a valid action");
            let request = Request {
                key,
                pinned_slot,
                deadline_ms: 0,
                flags: RequestFlags::default(),
                token: None,
                body,
                metadata: Default::default(),
            };
            let message = builder.build_message(&request, &state).expect("a valid request");
            let signature = fee_payer.sign_message(message.get_message());
            (key, signature, message.attach_signature(signature).digest)
        }));
        let history = writer.get_sender();
        for (attempt, (_, signature, _)) in batch.iter().zip(&digests[digests.len() - batch.len()..]) {
            let signature = SignaturePrefix::from_signature(signature);
            let response = Response::Submitted { signature, slot: pinned_slot + 1, is_conflict: false };
            history.append(Record::Attempt(Attempt { response, ..*attempt }));
        }
        state = state.derive_next(&market.get_update(pinned_slot + 1))?;
    }
    writer.finish().map(|()| digests)
}

fn read_status_line(name: &str) -> anyhow::Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    Ok(status.lines().find_map(|line| line.strip_prefix(name)).context("missing status line")?.trim().to_owned())
}

fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let duration_s: i64 = arguments.next().context("usage: check_benchmark DURATION_S [DIRECTORY]")?.parse()?;
    let directory = tempfile::tempdir_in(arguments.next().unwrap_or("/var/tmp".into()))?;
    let workload =
        Workload::parse(&format!("duration_s = {duration_s}\ntopology = 'global'\n[[phase]]"), Path::new("."))?;
    let market = Market::new(1, workload.load.account_count as usize);
    let builder = MessageBuilder::new(
        vec![FeePayer::from_seed(FEE_PAYER_SEED).get_address()],
        8,
        150,
        get_testbed_limits(),
        StrategyRegistry::new(),
    )?;
    let header = Header {
        run_id: 1,
        origin_us: ORIGIN_US,
        market_seed: 1,
        workload,
        region_name: None,
        part: Default::default(),
    };
    let history_paths = [directory.path().join("load.history")];
    let digests = write_history(&history_paths[0], &header, &market, &builder)?;

    let triggers = merge_streams(&header.workload).zip(&digests).enumerate();
    let arrivals = triggers.flat_map(|(index, (trigger, &(key, signature, digest)))| {
        let (attempt, verdicts) = (create_attempt(&trigger), [Verdict::Accepted, Verdict::Declined]);
        let (time_us, slot) = (attempt.scheduled_at_us + 160_000, attempt.content.pinned_slot + 1);
        let create_arrival = move |verdict| {
            Ok(Arrival {
                key,
                time_us,
                send_stall_us: 0,
                sender: 0,
                verdict,
                slot,
                size_bytes: 1200,
                signature,
                digest,
            })
        };
        verdicts.into_iter().take(1 + index % 2).map(create_arrival)
    });
    let slot_count = ORIGIN_SLOT as i64 + duration_s * 1_000_000 / GRID.slot_us + 2;
    let end_times_us = (0..slot_count).map(|slot| ORIGIN_US + (slot - ORIGIN_SLOT as i64) * GRID.slot_us).collect();
    let options = CheckOptions {
        history_paths: &history_paths,
        timeline: &Timeline::default(),
        temporary_directory: directory.path(),
        has_all_requests: true,
        clock_tolerance_ms: 0.0,
    };
    let (rss_before, start) = (read_status_line("VmRSS:")?, Instant::now());
    let report =
        check_arrivals(&options, &ExpectedTransactions::new(market, builder, 150, end_times_us), vec![arrivals])?;
    ensure!(
        report.violation_count == 0 && report.submitted_count == digests.len() as u64,
        "{:?}",
        report.violations.first()
    );
    let elapsed_s = start.elapsed().as_secs_f64();
    println!(
        "{} intents in {elapsed_s:.1} s: {:.0} intents/s",
        report.intent_count,
        report.intent_count as f64 / elapsed_s
    );
    println!("memory: {rss_before} before the check, {} at the peak", read_status_line("VmHWM:")?);
    Ok(())
}
