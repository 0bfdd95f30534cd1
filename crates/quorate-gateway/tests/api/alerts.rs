//! Checks that `deploy/alerts.yml` names only metrics, labels and codes that an executor serves.

use serde_json::Value;

use crate::fixture::Fixture;

/// Prometheus adds the first two to every series, and a cluster of several groups the third.
const TARGET_LABELS: [&str; 3] = ["job", "instance", "group"];

fn list_identifiers(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_').filter(|word| !word.is_empty())
}

/// Returns the identifiers between each occurrence of `start` and the next `end`.
fn list_identifiers_between<'a>(text: &'a str, start: &'a str, end: char) -> impl Iterator<Item = &'a str> {
    text.split(start).skip(1).flat_map(move |rest| list_identifiers(rest.split(end).next().unwrap()))
}

#[tokio::test]
async fn alert_rules_use_served_metrics_labels_and_codes() {
    let fixture = Fixture::start();
    let (_, scrape) = fixture.get("/metrics").await;
    let samples: Vec<_> = scrape.as_str().unwrap().lines().filter(|line| !line.starts_with('#')).collect();

    let file: Value = serde_norway::from_str(include_str!("../../../../deploy/alerts.yml")).unwrap();
    let groups = file["groups"].as_array().unwrap();
    let rules: Vec<_> = groups.iter().flat_map(|group| group["rules"].as_array().unwrap()).collect();
    assert!(!rules.is_empty());
    for rule in rules {
        let (name, expression) = (&rule["alert"], rule["expr"].as_str().unwrap());
        // The label names and values of the expression's metrics.
        let mut served = [&TARGET_LABELS[..], &["quorate"]].concat();
        for metric in list_identifiers(expression).filter(|identifier| identifier.starts_with("quorate_")) {
            let series: Vec<_> = samples.iter().filter(|line| list_identifiers(line).next() == Some(metric)).collect();
            assert!(!series.is_empty(), "{name}: metric {metric} is not served");
            served.extend(series.into_iter().flat_map(|line| list_identifiers(line)));
        }
        let summary = rule["annotations"]["summary"].as_str().unwrap();
        let labels_and_values = list_identifiers_between(expression, "{", '}')
            .chain(list_identifiers_between(expression, "by (", ')'))
            .chain(list_identifiers_between(summary, "$labels.", ' '));
        for identifier in labels_and_values {
            assert!(served.contains(&identifier), "{name}: label or value {identifier} is not served");
        }
    }
}
