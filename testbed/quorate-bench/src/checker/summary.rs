//! The report as text.

use std::fmt;

use crate::checker::latency::Percentiles;
use crate::checker::report::{CheckReport, KindReport};

const MAX_PRINTED_VIOLATIONS_PER_KIND: usize = 3;
const MAX_PRINTED_SECONDS: usize = 12;

/// Prints a report, then `extra_lines`, then the headline figures.
pub struct Summary<'a> {
    pub report: &'a CheckReport,
    pub extra_lines: &'a [String],
}

fn format_ms(value_ms: Option<f64>, intent_count: u64) -> String {
    value_ms.map_or(if intent_count == 0 { "-" } else { "inf" }.to_owned(), |value_ms| format!("{value_ms:.2}"))
}

fn format_percentiles(percentiles: &Percentiles, intent_count: u64) -> String {
    let Percentiles { p50, p99, p999, max } = *percentiles;
    [p50, p99, p999, max].map(|value_ms| format!(" {:>8}", format_ms(value_ms, intent_count))).concat()
}

impl Summary<'_> {
    fn write_latencies(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.report;
        writeln!(
            output,
            "{:<22}{:>10}{:>9}{:>9}      p50      p99    p99.9      max",
            "latency, ms", "intents", "missed", "floor"
        )?;
        let mut write_row =
            |name: &str, intent_count, missed_count: Option<u64>, floor_ms: Option<f64>, percentiles| {
                let missed = missed_count.map_or(String::new(), |count| count.to_string());
                let floor = floor_ms.map_or(String::new(), |floor_ms| format!("{floor_ms:.2}"));
                writeln!(
                    output,
                    "{name:<22}{intent_count:>10}{missed:>9}{floor:>9}{}",
                    format_percentiles(percentiles, intent_count)
                )
            };
        write_row("to the ledger", report.intent_count, Some(report.missed_count), None, &report.latency_ms)?;
        for (name, region) in &report.regions {
            write_row(
                &format!("  {name}"),
                region.intent_count,
                Some(region.missed_count),
                region.floor_ms,
                &region.latency_ms,
            )?;
        }
        for (name, kind) in report.kinds.iter().filter(|(_, kind)| kind.intent_count > 0) {
            write_row(&format!("  {name}"), kind.intent_count, Some(kind.missed_count), None, &kind.latency_ms)?;
        }
        for (name, priority) in report.priorities.iter().filter(|_| report.high_priority_intent_count > 0) {
            let KindReport { intent_count, missed_count, latency_ms } = priority;
            write_row(&format!("  priority {name}"), *intent_count, Some(*missed_count), None, latency_ms)?;
        }
        write_row("to the answer", report.intent_count, None, None, &report.answer_latency_ms)?;
        for (name, region) in &report.regions {
            write_row(&format!("  {name}"), region.intent_count, None, None, &region.answer_latency_ms)?;
        }
        write_row("generator lag", report.intent_count, None, None, &report.generator_lag_ms)
    }

    fn write_misses(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.report;
        if report.missed_count == 0 {
            let worst_seconds = report.regions.keys().filter_map(|name| {
                let seconds = report.seconds.iter().filter(|second| second.region == *name);
                let p99s_ms = seconds.filter_map(|second| Some((second.p99_ms?, second.second)));
                let (p99_ms, second) = p99s_ms.max_by(|first, second| first.0.total_cmp(&second.0))?;
                Some(format!("{name} {p99_ms:.1} ms in second {second}"))
            });
            return writeln!(output, "worst p99: {}", worst_seconds.collect::<Vec<_>>().join(", "));
        }
        let seconds = report.seconds.chunk_by(|first, second| first.second == second.second);
        let counts =
            seconds.map(|regions| (regions[0].second, regions.iter().map(|region| region.missed_count).sum::<u64>()));
        let mut counts: Vec<_> =
            counts.filter(|(_, count)| *count > 0).map(|(second, count)| format!("{second}: {count}")).collect();
        if counts.len() > MAX_PRINTED_SECONDS {
            let omitted_count = counts.len() - MAX_PRINTED_SECONDS;
            counts.truncate(MAX_PRINTED_SECONDS);
            counts.push(format!("and {omitted_count} more"));
        }
        writeln!(output, "misses by second: {}", counts.join(", "))?;
        writeln!(
            output,
            "misses: {} contested, {} others although the bot could reach a quorum in time",
            report.contested_missed_count, report.missed_with_quorum_count
        )
    }

    fn write_counts(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.report;
        writeln!(
            output,
            "ledger: {:.2} copies per intent, {:.0} bytes per transaction, pin age {:.2} slots",
            report.ledger_copies_per_intent, report.mean_transaction_bytes, report.pin_age_slots
        )?;
        for (name, group) in report.groups.iter().filter(|_| report.groups.len() > 1) {
            write!(output, "group {name}: {} intents, {} missed", group.intent_count, group.missed_count)?;
            if let Some(cpu_us) = group.executor_cpu_us_per_intent {
                write!(output, ", {cpu_us:.1} us of CPU per intent in its busiest executor")?;
            }
            writeln!(output)?;
        }
        let refusals = report.refusal_counts.iter().map(|(code, count)| (format!("refused as {code}"), *count));
        let others = [
            ("rejected by every executor", report.rejected_count),
            ("reported as invalid", report.invalid_count),
            ("contested", report.contested_count),
            ("final answers read again", report.reread_count),
            ("of those, without a final reply", report.unconfirmed_reread_count),
            ("preloaded ids checked", report.preloaded_checked_count),
            ("late landings", report.late_landing_count),
            ("sends that the emulator dropped, also checked", report.dropped_send_count),
            ("sends interrupted by a pause", report.paused_send_count),
            ("sends that stalled in their system call", report.stalled_send_count),
            ("transactions built from corrupt prices", report.corrupt_submission_count),
            ("intents on the ledger that no history has", report.foreign_intent_count),
            ("incomplete histories", report.incomplete_history_count as u64),
        ];
        let counts = refusals.chain(others.map(|(label, count)| (label.to_owned(), count)));
        counts.filter(|(_, count)| *count > 0).try_for_each(|(label, count)| writeln!(output, "{label}: {count}"))?;
        for fees in &report.period_fees {
            let percent = 100.0 * fees.landed_lamports as f64 / fees.max_lamports as f64;
            write!(output, "fees: {} lamports in one period, {percent:.1}% of the cap", fees.landed_lamports)?;
            if let Some(max_lamports) = fees.max_transfer_lamports {
                write!(output, "; transfers: {:.1}%", 100.0 * fees.transfer_lamports as f64 / max_lamports as f64)?;
            }
            writeln!(output)?;
        }
        report.clocks.iter().try_for_each(|(region, clock)| {
            writeln!(
                output,
                "clock of {region}: the ledger's is {:+.2} ms from it, uncertainty {:.2} ms (at worst {:.2}), {} steps",
                clock.offset_ms, clock.uncertainty_ms, clock.max_uncertainty_ms, clock.step_count
            )
        })
    }

    fn write_violations(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violations in self.report.violations.chunk_by(|first, second| first.kind == second.kind) {
            let (kind, promise) = (violations[0].kind, violations[0].promise);
            writeln!(
                output,
                "VIOLATION of promise {promise}, {kind:?}: {} in total",
                self.report.violation_counts[&kind]
            )?;
            for violation in violations.iter().take(MAX_PRINTED_VIOLATIONS_PER_KIND) {
                writeln!(output, "  {}: {}", violation.intent_id, violation.detail)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let report = self.report;
        writeln!(
            output,
            "workload {:?}, topology {}, seed {}, {} s\n",
            report.workload, report.topology, report.seed, report.duration_s
        )?;
        self.write_latencies(output)?;
        writeln!(output)?;
        self.write_misses(output)?;
        self.write_counts(output)?;
        self.extra_lines.iter().try_for_each(|line| writeln!(output, "{line}"))?;
        self.write_violations(output)?;
        writeln!(
            output,
            "\n{} intents at {:.0}/s: {} submitted, {} refused, {} pending",
            report.intent_count,
            report.intent_count as f64 / report.duration_s,
            report.submitted_count,
            report.refused_count,
            report.pending_count
        )?;
        let p99s = report
            .regions
            .iter()
            .map(|(name, region)| format!("{name} {}", format_ms(region.latency_ms.p99, region.intent_count)));
        writeln!(output, "p99, ms: {}", p99s.collect::<Vec<_>>().join(", "))?;
        write!(output, "{} missed, {} violations", report.missed_count, report.violation_count)
    }
}
