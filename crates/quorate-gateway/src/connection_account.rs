//! What one connection and its requests hold of the quotas.
//!
//! Every request holds a permit until its response is sent, also one that gets an error. A connection ends if there is no
//! permit even for the error.

use std::sync::Arc;

use quorate_api::ApiError;
use quorate_config::Scope;

use crate::quotas::{Permit, Resource};
use crate::tokens::{Authentication, Caller, TokenTable};
use crate::unadmitted::UnadmittedEntry;

pub(crate) const MAX_HTTP2_STREAM_COUNT: usize = 1_024;
/// A connection has this many [`Resource::StreamSlot`]s without a permit, and gets further ones in such steps.
const SLOT_STEP: usize = 32;
/// A connection may have this many stops and this many unadmitted requests whatever the others hold, so that a new one can
/// always carry a stop or a probe.
const RESERVED_REQUEST_COUNT: usize = 2;

/// A connection counts against the first token that has room for it.
enum Owner {
    Unadmitted { _entry: UnadmittedEntry },
    Token { caller: Arc<Caller>, _permit: Permit },
}

/// The access on which some requests of a connection rest. Each holds a reference.
struct Grant {
    caller: Arc<Caller>,
    needs_read_scope: bool,
}

impl Grant {
    fn is_revoked(&self, tokens: &TokenTable) -> bool {
        match self.needs_read_scope {
            true => tokens.check_access(&self.caller, Scope::Read).is_err(),
            false => tokens.find_caller(&self.caller.record.sha256).is_err(),
        }
    }
}

/// Counts its clones.
#[derive(Clone, Default)]
struct OpenCount(Arc<()>);

impl OpenCount {
    fn get_count(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

enum Charge {
    Quota { _permit: Permit },
    Reserve { _count: OpenCount },
}

/// What a request holds until its response is sent.
pub(crate) struct RequestPermit {
    _charge: Charge,
    _grant: Option<Arc<Grant>>,
    _count: OpenCount,
}

pub(crate) struct ConnectionAccount {
    tokens: Arc<TokenTable>,
    owner: Owner,
    grants: Vec<Arc<Grant>>,
    requests: OpenCount,
    reserved_stops: OpenCount,
    reserved_requests: OpenCount,
    /// The requests since the socket last took all output. HTTP/2 may still queue the headers of their responses.
    blocked_request_count: usize,
    slot_permits: Vec<Permit>,
    /// A request has got no permit, so the connection must end.
    pub is_exhausted: bool,
}

impl ConnectionAccount {
    pub fn new(tokens: Arc<TokenTable>, entry: UnadmittedEntry) -> Self {
        Self {
            tokens,
            owner: Owner::Unadmitted { _entry: entry },
            grants: Vec::new(),
            requests: OpenCount::default(),
            reserved_stops: OpenCount::default(),
            reserved_requests: OpenCount::default(),
            blocked_request_count: 0,
            slot_permits: Vec::new(),
            is_exhausted: false,
        }
    }

    /// Charges a request to its token, or else replaces `authentication` with the error. Returns `None` once the
    /// connection is exhausted.
    pub fn admit_request(
        &mut self,
        authentication: &mut Authentication,
        resource: Resource,
        is_write_blocked: bool,
    ) -> Option<RequestPermit> {
        self.blocked_request_count = if is_write_blocked { self.blocked_request_count + 1 } else { 0 };
        let permit = if self.is_exhausted { None } else { self.charge_request(authentication, resource) };
        self.is_exhausted = permit.is_none();
        permit
    }

    fn charge_request(&mut self, authentication: &mut Authentication, resource: Resource) -> Option<RequestPermit> {
        let charge = match authentication.clone() {
            Ok(caller) if resource == Resource::StopRequest && caller.check_scope(Scope::Admin).is_ok() => {
                Some(reserve_request(&self.reserved_stops, || caller.acquire_permit(resource).ok())?)
            }
            Ok(caller) if resource != Resource::StopRequest => {
                let admission = if self.has_valid_owner() { Ok(()) } else { self.set_owner(&caller) };
                let permit = admission.and_then(|()| caller.acquire_permit(resource));
                permit.map(|_permit| Charge::Quota { _permit }).map_err(|error| *authentication = Err(error)).ok()
            }
            _ => None,
        };
        let charge = charge.or_else(|| {
            reserve_request(&self.reserved_requests, || self.charge_owner(Resource::UnadmittedRequest, 1))
        })?;
        let stream_count = (self.requests.get_count() + self.blocked_request_count + 1).min(MAX_HTTP2_STREAM_COUNT);
        while (self.slot_permits.len() + 1) * SLOT_STEP < stream_count {
            self.slot_permits.push(self.charge_owner(Resource::StreamSlot, SLOT_STEP)?);
        }
        let grant =
            authentication.as_ref().ok().map(|caller| self.get_grant(caller, resource == Resource::OutcomeReader));
        Some(RequestPermit { _charge: charge, _grant: grant, _count: self.requests.clone() })
    }

    fn has_valid_owner(&self) -> bool {
        matches!(&self.owner, Owner::Token { caller, .. } if self.tokens.find_caller(&caller.record.sha256).is_ok())
    }

    fn set_owner(&mut self, caller: &Arc<Caller>) -> Result<(), ApiError> {
        self.owner = Owner::Token { _permit: caller.acquire_permit(Resource::Connection)?, caller: caller.clone() };
        Ok(())
    }

    fn charge_owner(&self, resource: Resource, count: usize) -> Option<Permit> {
        match &self.owner {
            Owner::Unadmitted { .. } => self.tokens.anonymous_quota.acquire_permit(resource, count, "").ok(),
            Owner::Token { caller, .. } => caller.acquire_count(resource, count).ok(),
        }
    }

    fn get_grant(&mut self, caller: &Arc<Caller>, needs_read_scope: bool) -> Arc<Grant> {
        let is_match = |grant: &&Arc<Grant>| {
            (grant.caller.record.sha256, grant.needs_read_scope) == (caller.record.sha256, needs_read_scope)
        };
        self.grants.iter().find(is_match).cloned().unwrap_or_else(|| {
            self.remove_unused_grants();
            let grant = Arc::new(Grant { caller: caller.clone(), needs_read_scope });
            self.grants.push(grant.clone());
            grant
        })
    }

    fn remove_unused_grants(&mut self) {
        self.grants.retain(|grant| Arc::strong_count(grant) > 1);
    }

    /// Returns whether no token has ever owned the connection.
    pub fn is_unadmitted(&self) -> bool {
        matches!(self.owner, Owner::Unadmitted { .. })
    }

    /// Returns whether a token in force owns the connection. One with an open request replaces a revoked owner.
    pub fn renew_owner(&mut self) -> bool {
        if self.is_unadmitted() || self.has_valid_owner() {
            return !self.is_unadmitted();
        }
        self.remove_unused_grants();
        let valid_grants = self.grants.iter().filter(|grant| !grant.is_revoked(&self.tokens));
        let callers = Vec::from_iter(valid_grants.map(|grant| grant.caller.clone()));
        callers.iter().any(|caller| self.set_owner(caller).is_ok())
    }

    pub fn has_revoked_request(&mut self) -> bool {
        self.remove_unused_grants();
        self.grants.iter().any(|grant| grant.is_revoked(&self.tokens))
    }
}

fn reserve_request(reserved: &OpenCount, acquire_permit: impl FnOnce() -> Option<Permit>) -> Option<Charge> {
    match reserved.get_count() < RESERVED_REQUEST_COUNT {
        true => Some(Charge::Reserve { _count: reserved.clone() }),
        false => acquire_permit().map(|_permit| Charge::Quota { _permit }),
    }
}
