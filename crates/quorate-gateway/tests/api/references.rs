//! Generates the tables of `docs/reference/refusals.md`, `docs/reference/metrics.md` and
//! `docs/operating/monitoring.md`, and fails if a page is stale.
//!
//! `UPDATE_DOCS=1 cargo test -p quorate-gateway references` rewrites the pages.

use std::fmt::Write;

use quorate_api::ErrorCode;
use quorate_types::RefusalReason;
use quorate_wire::Condition;

use crate::fixture::{Fixture, create_intent};

/// Compares the rows of the table under each header with the given rows.
fn check_page(file_name: &str, tables: &[(&str, String)]) {
    let path = format!("{}/../../docs/{file_name}", env!("CARGO_MANIFEST_DIR"));
    let actual = std::fs::read_to_string(&path).unwrap().replace("\r\n", "\n");
    let mut expected = actual.clone();
    for (header, rows) in tables {
        let mut lines = expected[expected.find(header).expect(header)..].split_inclusive('\n');
        let start = expected.find(header).unwrap() + lines.by_ref().take(2).map(str::len).sum::<usize>();
        let length: usize = lines.take_while(|line| line.starts_with('|')).map(str::len).sum();
        expected.replace_range(start..start + length, rows);
    }
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, expected).unwrap();
    } else {
        assert!(
            actual == expected,
            "docs/{file_name} is stale: run UPDATE_DOCS=1 cargo test -p quorate-gateway references"
        );
    }
}

#[test]
fn refusal_reference_is_current() {
    let (mut refusals, mut errors) = (String::new(), String::new());
    for reason in RefusalReason::ALL {
        writeln!(refusals, "| `{reason}` | {} |", reason.to_description()).unwrap();
    }
    for code in ErrorCode::ALL {
        writeln!(errors, "| `{}` | {} | {} |", code.to_code(), code.to_http_status(), code.to_description()).unwrap();
    }
    check_page(
        "reference/refusals.md",
        &[("| refusal | cause |", refusals), ("| error | HTTP status | cause |", errors)],
    );
}

#[test]
fn problem_reference_is_current() {
    let rows =
        Condition::ALL.iter().map(|problem| format!("| `{}` | {} |\n", problem.to_code(), problem.to_description()));
    check_page("operating/monitoring.md", &[("| problem | meaning |", rows.collect())]);
}

#[tokio::test]
async fn metric_reference_is_current_and_values_reach_the_scrape() {
    let fixture = Fixture::start();
    fixture.submit(&create_intent("a")).await;
    fixture.submit(&create_intent("")).await;
    let (_, body) = fixture.get("/metrics").await;
    let text = body.as_str().unwrap();
    let expected_samples = [
        r#"quorate_api_answers_total{status="submitted"} 1"#,
        r#"quorate_api_calls_total{token="operator"} 2"#,
        r#"quorate_api_errors_total{code="invalid_intent_id"} 1"#,
        r#"quorate_refused_intents_total{reason="stale_pin"} 4"#,
        r#"quorate_peer_round_trip_seconds{peer="us-east-2"} 0.08"#,
        "quorate_answer_latency_seconds_count 1",
        "quorate_ready 1",
        "quorate_serving 1",
        r#"quorate_api_errors_total{code="overloaded"} 0"#,
        r#"quorate_problem_executors{problem="slow"} 1"#,
        r#"quorate_fee_payer_balance_lamports{address="payer"} 5"#,
    ];
    for sample in expected_samples {
        assert!(text.lines().any(|line| line == sample), "expected {sample} in\n{text}");
    }
    assert!(!text.contains(fixture.token.expose_secret()));

    let mut rows = Vec::new();
    for family in text.split("# HELP ").skip(1) {
        let [help_line, type_line, sample_line] = family.lines().take(3).collect::<Vec<_>>()[..] else {
            panic!("{family}")
        };
        let ((name, help), (_, kind)) = (help_line.split_once(' ').unwrap(), type_line.rsplit_once(' ').unwrap());
        let labels = sample_line.split(['{', ',']).filter_map(|part| Some(part.split_once('=')?.0));
        let labels: Vec<_> = labels.filter(|&label| label != "le").map(|label| format!("`{label}`")).collect();
        rows.push(format!("| `{name}` | {kind} | {} | {help} |\n", labels.join(", ")));
    }
    rows.sort();
    check_page("reference/metrics.md", &[("| metric | type | labels | meaning |", rows.concat())]);
}
