//! `GET /readyz`.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::StatusCode;
use quorate_wire::{Condition, HealthStatus};
use serde::Deserialize;

use crate::service::Service;

/// Under these, an executor's disk may lack an outcome or a refusal.
const DISK_CONDITIONS: [Condition; 5] = [
    Condition::Unreachable,
    Condition::Recovering,
    Condition::NotMember,
    Condition::CopyingHistory,
    Condition::DamagedOutcomes,
];

#[derive(Deserialize)]
pub(crate) struct ReadinessParameters {
    /// Also requires that this executor's disk is restored, and that a quorum of others is.
    #[serde(default)]
    intact: bool,
}

/// Probes poll this during every recovery, so its 503 is not counted as an API error.
pub(crate) async fn get_readiness(
    State(service): State<Arc<Service>>,
    Query(ReadinessParameters { intact }): Query<ReadinessParameters>,
) -> (StatusCode, String) {
    let health = service.engine.get_health();
    let is_ready = service.is_ready() && (!intact || is_intact(&service, &health).await);
    let codes = health.iter_problems().map(|(condition, _)| condition.to_code());
    let words: Vec<_> = [health.to_verdict()].into_iter().chain(codes).collect();
    (if is_ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, words.join(" ") + "\n")
}

async fn is_intact(service: &Arc<Service>, health: &HealthStatus) -> bool {
    let (own_index, executor_count) = (service.settings.executor_index, service.settings.executor_names.len());
    service.get_engine_state().is_intact_member
        && has_spare_disk(health, own_index, executor_count)
        && service.get_status().await.is_ok_and(|status| status.provisional_landing_count == 0)
}

/// Returns whether the disk of `own_index` is intact, and a quorum of the others. A disruption budget covers only the pods of
/// one Kubernetes cluster, so each pod must also report the losses in other regions.
fn has_spare_disk(health: &HealthStatus, own_index: usize, executor_count: usize) -> bool {
    let is_intact =
        |index: &usize| !DISK_CONDITIONS.iter().any(|&condition| health.conditions[*index].contains(condition));
    is_intact(&own_index) && (0..executor_count).filter(is_intact).count() > executor_count / 2 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_is_spare_only_if_it_and_a_quorum_of_others_are_intact() {
        let cases: [(&[usize], _, _); 6] =
            [(&[], 5, true), (&[4], 5, true), (&[0], 5, false), (&[3, 4], 5, false), (&[], 3, true), (&[2], 3, false)];
        for (indexes, executor_count, expected) in cases {
            for condition in DISK_CONDITIONS {
                let mut health = HealthStatus::HEALTHY;
                indexes.iter().for_each(|&index| health.conditions[index].insert_if(true, condition));
                assert_eq!(has_spare_disk(&health, 0, executor_count), expected, "{indexes:?} of {executor_count}");
            }
        }
    }
}
