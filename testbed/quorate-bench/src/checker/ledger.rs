//! Reads the evidence in a ledger's data directory.

use std::path::Path;

use anyhow::ensure;
use quorate_config::ExecutorConfig;
use quorate_ledger::{RejectionCause, Verdict as LedgerVerdict};
use quorate_simulated_ledger::market::Market;
use quorate_simulated_ledger::{LedgerRecords, RPC_SENDER_INDEX};
use quorate_transaction::{Address, MessageBuilder, StrategyRegistry};
use quorate_types::IntentKey;

use crate::checker::caps::FeeCounter;
use crate::checker::evidence::{Arrival, Verdict};
use crate::checker::expected::ExpectedTransactions;
use crate::checker::report::CheckReport;
use crate::checker::run::{CheckOptions, READER_COUNT, check_arrivals, read_common_header};

/// Checks the histories against a ledger's records. `config` is any executor's; only its public settings are read.
pub fn check_ledger(
    options: &CheckOptions,
    ledger_directory: &Path,
    config: &ExecutorConfig,
) -> anyhow::Result<CheckReport> {
    let workload = read_common_header(options.history_paths)?.workload;
    let (group_count, actual_count) = (workload.group_count, config.document.groups.len());
    ensure!(
        config.document.partition_map == workload.to_partition_map(),
        "the histories assume the even partition map of group_count={group_count}; the cluster has another, with \
         group_count={actual_count}"
    );
    let records = LedgerRecords::open(ledger_directory)?;
    let settings = &config.settings;
    let builder = MessageBuilder::new(
        config.fee_payers.iter().map(|entry| entry.address.0.into()).collect(),
        settings.lifetime_slots,
        settings.max_blockhash_age,
        config.document.limits.clone(),
        StrategyRegistry::new(),
    )?;
    let schedule =
        config.fee_payers.iter().filter_map(|entry| Some((entry.default_from_slot?, entry.address.0.into())));
    let builder = builder.with_default_schedule(schedule.collect())?;
    let market = Market::new(records.genesis.seed, records.genesis.account_count as usize);
    let slot_end_times_ns = records.read_slot_end_times_ns()?;
    let slot_end_times_us = slot_end_times_ns.iter().map(|time_ns| (time_ns / 1000) as i64).collect();
    let expected = ExpectedTransactions::new(market, builder, settings.max_blockhash_age as usize, slot_end_times_us);
    let record_payer = config.record_payer.address.0.into();
    let pin_offset_slots = settings.max_blockhash_age - settings.lifetime_slots;
    let create_counter = |_| FeeCounter::new(&config.document.limits, pin_offset_slots, &slot_end_times_ns);
    let mut counters = Vec::from_iter((0..READER_COUNT).map(create_counter));
    let parts = records.read_arrival_parts(READER_COUNT)?.into_iter().zip(&mut counters).map(|(arrivals, fees)| {
        let mut convert = move |arrival| {
            fees.add_arrival(&arrival);
            convert_arrival(arrival, &record_payer)
        };
        arrivals.filter_map(move |arrival| arrival.map(&mut convert).transpose())
    });
    let mut report = check_arrivals(options, &expected, parts.collect())?;
    let fees = counters.into_iter().reduce(FeeCounter::merge).expect("READER_COUNT is positive");
    report.set_period_fees(fees.list_periods(&report.transfer_sums));
    Ok(report)
}

/// Returns `None` for a transaction that came through JSON-RPC, which executors do not use, and for an epoch record.
fn convert_arrival(arrival: quorate_simulated_ledger::Arrival, record_payer: &Address) -> Option<Arrival> {
    let is_record = arrival.record.is_some() && arrival.fee_payer == *record_payer;
    (arrival.sender_index != RPC_SENDER_INDEX && !is_record).then(|| Arrival {
        // Bytes without an intent address belong to no intent, which makes them an unrequested submission.
        key: arrival.intent_key.unwrap_or(IntentKey(arrival.digest.0)),
        time_us: (arrival.arrived_at_ns / 1000) as i64,
        send_stall_us: arrival.send_stall_us,
        sender: arrival.sender_index,
        verdict: match arrival.verdict {
            LedgerVerdict::Accepted { .. } => Verdict::Accepted,
            LedgerVerdict::AlreadyProcessed { .. }
            | LedgerVerdict::Rejected(RejectionCause::BlockhashNotFound | RejectionCause::BlockAbandoned) => {
                Verdict::Declined
            }
            LedgerVerdict::Rejected(_) => Verdict::Invalid,
        },
        slot: arrival.verdict.get_landing_slot().unwrap_or(0),
        size_bytes: arrival.size_bytes,
        signature: arrival.signature,
        digest: arrival.digest,
    })
}
