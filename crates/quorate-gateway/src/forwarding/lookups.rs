//! Reads that one executor of another group answers from its own state: its status, explanations and stored outcomes.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::ApiError;
use quorate_api::proto::{
    ExecutorStatus, ExplainIntentRequest, Explanation, FindOutcomesRequest, FoundOutcomes, GetStatusRequest,
};
use quorate_config::ForwardingTarget;
use quorate_types::{GroupId, IntentKey};

use super::channels::{GrpcClient, create_request, wait_for_response};
use super::{Forwarder, report_unavailable_group};
use crate::service::Service;
use crate::tokens::Caller;

impl Forwarder {
    pub(crate) async fn get_status(&self, caller: &Caller, group: GroupId) -> Result<ExecutorStatus, ApiError> {
        let targets = self.config.load().list_forwarding_targets(group);
        let get_status = |mut client: GrpcClient| {
            let request = create_request(GetStatusRequest {}, caller.get_authorization());
            async move { wait_for_response(client.get_status(request)).await }
        };
        self.call_in_turn(group, &targets, get_status).await
    }

    pub(crate) async fn explain_intent(
        &self,
        caller: &Caller,
        group: GroupId,
        intent_id: String,
    ) -> Result<Explanation, ApiError> {
        let targets = self.config.load().list_forwarding_targets(group);
        let explain = |mut client: GrpcClient| {
            let request = ExplainIntentRequest { intent_id: intent_id.clone() };
            let request = create_request(request, caller.get_authorization());
            async move { wait_for_response(client.explain_intent(request)).await }
        };
        self.call_in_turn(group, &targets, explain).await
    }

    /// `keys` are those of the ids of `request`, and then its own. It fails if any owner does, because an absent outcome
    /// would count as none.
    pub(crate) async fn find_outcomes(
        &self,
        service: &Arc<Service>,
        caller: &Caller,
        request: FindOutcomesRequest,
        keys: Vec<IntentKey>,
    ) -> Result<FoundOutcomes, ApiError> {
        let owners = Vec::from_iter(keys.iter().map(|&key| self.find_other_owner(key)));
        let (id_owners, key_owners) = owners.split_at(request.intent_ids.len());
        let mut parts = BTreeMap::<_, FindOutcomesRequest>::new();
        for (intent_id, owner) in request.intent_ids.into_iter().zip(id_owners) {
            parts.entry(*owner).or_default().intent_ids.push(intent_id);
        }
        for (intent_key, owner) in request.intent_keys.into_iter().zip(key_owners) {
            parts.entry(*owner).or_default().intent_keys.push(intent_key);
        }
        let lookups = parts.into_iter().map(|(owner, part)| async move {
            let found = match owner {
                Some(group) => self.find_in_group(caller, group, part).await,
                None => service.find_own_outcomes(caller, part).await,
            };
            found.map(|found| (owner, found))
        });
        let (mut merged, mut rows) = (FoundOutcomes::default(), BTreeMap::new());
        for (owner, found) in futures::future::try_join_all(lookups).await? {
            merged.outside_retention_ids.extend(found.outside_retention_ids);
            rows.insert(owner, found.outcomes.into_iter().peekable());
        }
        for (key, owner) in keys.iter().map(IntentKey::to_string).zip(&owners) {
            merged.outcomes.extend(rows.get_mut(owner).and_then(|rows| rows.next_if(|row| row.intent_key == key)));
        }
        Ok(merged)
    }

    async fn find_in_group(
        &self,
        caller: &Caller,
        group: GroupId,
        request: FindOutcomesRequest,
    ) -> Result<FoundOutcomes, ApiError> {
        let targets = self.config.load().list_forwarding_targets(group);
        let find = |mut client: GrpcClient| {
            let request = create_request(request.clone(), caller.get_authorization());
            async move { wait_for_response(client.find_outcomes(request)).await }
        };
        self.call_in_turn(group, &targets, find).await
    }

    /// Makes `call` at each of `targets` until one gives no transient error.
    pub(super) async fn call_in_turn<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        group: GroupId,
        targets: &[ForwardingTarget],
        call: impl Fn(GrpcClient) -> F + Sync,
    ) -> Result<T, ApiError> {
        let mut causes = Vec::new();
        for target in targets {
            match async { call(self.get_shared_client(target)?).await }.await {
                Err(error) if error.is_transient() => causes.push(format!("{}: {}", target.name, error.message)),
                result => return result,
            }
        }
        Err(report_unavailable_group(group, causes.join("; ")))
    }
}
