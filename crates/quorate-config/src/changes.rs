//! The differences between two cluster documents, by the keys of the cluster file.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use quorate_wire::ClusterVersion;
use serde_json::{Map, Value, json};

use crate::document::ClusterDocument;
use crate::tokens::TokenRecord;

/// Before it, an executor may build the accepted requests of a revoked token, with whatever limits remain.
const TOKEN_CHECK_VERSION: ClusterVersion = ClusterVersion(9);

/// A value is `None` where its key is absent.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub key: String,
    pub old_value: Option<Value>,
    pub new_value: Option<Value>,
}

impl fmt::Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [old_text, new_text] =
            [&self.old_value, &self.new_value].map(|value| value.as_ref().map_or("none".into(), Value::to_string));
        write!(formatter, "{}: {old_text} -> {new_text}", self.key)
    }
}

/// Adds the values in `value` by their dotted keys. An array of tables is numbered from 1, and an empty table is a value.
pub(crate) fn flatten_value(key: &str, value: &Value, values: &mut BTreeMap<String, Value>) {
    let join_key = |name: &dyn fmt::Display| if key.is_empty() { name.to_string() } else { format!("{key}.{name}") };
    match value {
        Value::Object(table) if !table.is_empty() => {
            table.iter().for_each(|(name, child)| flatten_value(&join_key(name), child, values));
        }
        Value::Array(tables) if tables.first().is_some_and(Value::is_object) => {
            (1..).zip(tables).for_each(|(number, child)| flatten_value(&join_key(&number), child, values));
        }
        Value::Null => {}
        _ => drop(values.insert(key.to_owned(), value.clone())),
    }
}

fn list_values(document: &ClusterDocument) -> BTreeMap<String, Value> {
    let mut tokens = Map::new();
    for TokenRecord { name, sha256, scopes, max_requests_per_s, max_priority, is_previous } in &document.tokens.records
    {
        let grant = json!({"scopes": scopes, "max_requests_per_s": max_requests_per_s, "max_priority": max_priority});
        let token = tokens.entry(name).or_insert(grant);
        token[if *is_previous { "previous_sha256" } else { "sha256" }] = hex::encode(&sha256.0[..4]).into();
    }
    let mut values = BTreeMap::new();
    flatten_value("", &json!({"cluster_version": document.cluster_version, "limits": document.limits}), &mut values);
    for rule in &document.watch_rules {
        let filters = values.entry(format!("ledger.watch.{}", rule.owner)).or_insert(json!([]));
        filters.as_array_mut().expect("the value is an array").push(json!({"filters": rule.filters}));
    }
    tokens.iter().for_each(|(name, token)| flatten_value(&format!("token.{name}"), token, &mut values));
    // The groups differ only in their numbers of executors, which never change, and in their executors' regions.
    flatten_value("", &json!(document.groups[0].topology), &mut values);
    values.retain(|key, _| !key.starts_with("moves."));
    for group in &document.groups {
        for (index, member) in group.executors.iter().enumerate() {
            let key = format!("executor.{}", member.name);
            flatten_value(&key, &json!(member.get_addresses()), &mut values);
            values.insert(format!("{key}.region"), json!(group.get_region_name(index)));
            values.insert(key + ".peer_public_key", json!(member.peer_public_key));
        }
    }
    values
}

impl ClusterDocument {
    pub fn list_changes(&self, newer: &Self) -> Vec<Change> {
        let (old_values, new_values) = (list_values(self), list_values(newer));
        let keys = BTreeSet::from_iter(old_values.keys().chain(new_values.keys()));
        let create_change = |key: &String| Change {
            key: key.clone(),
            old_value: old_values.get(key).cloned(),
            new_value: new_values.get(key).cloned(),
        };
        keys.into_iter().map(create_change).filter(|change| change.old_value != change.new_value).collect()
    }

    /// Returns the keys by which `newer` permits a bot anything that this document does not.
    pub fn list_increases(&self, newer: &Self) -> Vec<String> {
        let mut names = newer.tokens.list_names();
        if self.cluster_version < TOKEN_CHECK_VERSION {
            names.extend(self.limits.tokens.keys().map(String::as_str));
        }
        let mut keys = self.limits.list_increases(&newer.limits, names);
        let old_grants = self.tokens.list_grants();
        for grant in newer.tokens.list_grants() {
            let key = format!("token.{}", grant.name);
            let Some(old_grant) = old_grants.iter().find(|old_grant| old_grant.name == grant.name) else {
                keys.push(key);
                continue;
            };
            let is_new_secret =
                |record: &TokenRecord| self.tokens.records.iter().all(|old| old.sha256 != record.sha256);
            let has_new_secret =
                newer.tokens.records.iter().any(|record| record.name == grant.name && is_new_secret(record));
            keys.extend(has_new_secret.then(|| format!("{key}.sha256")));
            let has_new_scope = grant.scopes.iter().any(|scope| !old_grant.scopes.contains(scope));
            keys.extend(has_new_scope.then(|| format!("{key}.scopes")));
            let has_higher_rate = grant.max_requests_per_s > old_grant.max_requests_per_s;
            keys.extend(has_higher_rate.then(|| format!("{key}.max_requests_per_s")));
            keys.extend((grant.max_priority > old_grant.max_priority).then(|| format!("{key}.max_priority")));
        }
        keys
    }
}
