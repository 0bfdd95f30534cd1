//! Which of two sets of limits permits less.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Map, Value};

use super::{DataPrefix, Limits, MintLimits, TokenLimits};

/// `None` permits everything.
fn intersect_options<T: Clone>(own: &Option<T>, other: &Option<T>, intersect: impl Fn(&T, &T) -> T) -> Option<T> {
    match (own, other) {
        (Some(own), Some(other)) => Some(intersect(own, other)),
        _ => own.clone().or(other.clone()),
    }
}

fn intersect_maximums(own: &Option<u64>, other: &Option<u64>) -> Option<u64> {
    intersect_options(own, other, |own, other| *own.min(other))
}

fn intersect_lists<T: Clone + PartialEq>(own: &[T], other: &[T]) -> Vec<T> {
    own.iter().filter(|item| other.contains(item)).cloned().collect()
}

fn intersect_prefixes(own: &[DataPrefix], other: &[DataPrefix]) -> Vec<DataPrefix> {
    let covers =
        |prefixes: &[DataPrefix], data: &DataPrefix| prefixes.iter().any(|prefix| data.0.starts_with(&prefix.0));
    let mut common = Vec::from_iter(own.iter().filter(|prefix| covers(other, prefix)).cloned());
    let narrower =
        Vec::from_iter(other.iter().filter(|prefix| covers(own, prefix) && !covers(&common, prefix)).cloned());
    common.extend(narrower);
    common
}

/// A key without an entry permits everything.
fn intersect_tables<K: Ord + Clone, V: Clone>(
    own: &BTreeMap<K, V>,
    other: &BTreeMap<K, V>,
    intersect: impl Fn(&V, &V) -> V,
) -> BTreeMap<K, V> {
    let mut table = other.clone();
    for (key, value) in own {
        table.insert(key.clone(), other.get(key).map_or_else(|| value.clone(), |other| intersect(value, other)));
    }
    table
}

/// Returns `value` without its nulls, which TOML cannot express.
fn remove_nulls(value: Value) -> Value {
    let Value::Object(table) = value else { return value };
    table.into_iter().filter(|(_, value)| !value.is_null()).map(|(key, value)| (key, remove_nulls(value))).collect()
}

fn convert_to_table(limits: &Limits) -> Map<String, Value> {
    match remove_nulls(serde_json::to_value(limits).expect("limits are JSON")) {
        Value::Object(table) => table,
        _ => unreachable!("limits are a table"),
    }
}

impl Limits {
    /// Returns the limits that permit a request only if both do. The longer period applies.
    pub fn intersect(&self, other: &Self) -> Self {
        if self == other {
            return self.clone();
        }
        let intersect_token = |name: &String| {
            let mut table = convert_to_table(&self.resolve_token(name).intersect_values(&other.resolve_token(name)));
            table.remove("period_s");
            // Without the key, the token would inherit the cluster's permissions.
            table.entry("allowed_control_instructions").or_insert(Map::new().into());
            (name.clone(), TokenLimits::try_from(table).expect("the table has only keys of a token"))
        };
        Self {
            period_s: self.period_s.max(other.period_s),
            tokens: self.tokens.keys().chain(other.tokens.keys()).map(intersect_token).collect(),
            ..self.intersect_values(other)
        }
    }

    /// Returns the keys by which `newer` permits the cluster, or one of `token_names`, anything that these limits do not.
    pub fn list_increases<'a>(&self, newer: &Self, token_names: impl IntoIterator<Item = &'a str>) -> Vec<String> {
        let list_keys = |older: &Self, newer: &Self| {
            let [actual, permitted] = [newer, &newer.intersect_values(older)].map(convert_to_table);
            let keys = BTreeSet::from_iter(actual.keys().chain(permitted.keys()));
            Vec::from_iter(keys.into_iter().filter(|key| actual.get(*key) != permitted.get(*key)).cloned())
        };
        let mut keys = list_keys(self, newer);
        // Any other length lets a period start sooner than it would have.
        if self.has_caps() && !newer.period_s.is_multiple_of(self.period_s) {
            keys.push("period_s".into());
        }
        for name in
            token_names.into_iter().filter(|name| [self, newer].iter().any(|own| own.tokens.contains_key(*name)))
        {
            let token_keys = list_keys(&self.resolve_token(name), &newer.resolve_token(name));
            keys.extend(token_keys.into_iter().map(|key| format!("token.{name}.{key}")));
        }
        keys.into_iter().map(|key| format!("limits.{key}")).collect()
    }

    pub fn has_caps(&self) -> bool {
        let has_own_caps = |limits: &Self| *limits != limits.remove_caps();
        has_own_caps(self) || self.tokens.keys().any(|name| has_own_caps(&self.resolve_token(name)))
    }

    fn remove_caps(&self) -> Self {
        let mut limits =
            Self { max_fee_lamports_per_period: None, max_transfer_lamports_per_period: None, ..self.clone() };
        limits.mints.values_mut().for_each(|mint| mint.max_amount_per_period = None);
        limits
    }

    /// Returns the limits of one transaction of the token `name`, and the token's own caps.
    fn resolve_token(&self, name: &str) -> Self {
        let inherited = Self { tokens: BTreeMap::new(), ..self.remove_caps() };
        self.tokens.get(name).map_or(inherited.clone(), |own| own.apply_to(&inherited))
    }

    /// Keeps this period and these tokens' tables. It changes no value that `other` permits, not even a list's order.
    fn intersect_values(&self, other: &Self) -> Self {
        let intersect_mints = |own: &MintLimits, other: &MintLimits| MintLimits {
            max_amount: intersect_maximums(&own.max_amount, &other.max_amount),
            max_amount_per_period: intersect_maximums(&own.max_amount_per_period, &other.max_amount_per_period),
        };
        let intersect_control = |(program, prefixes): (_, &Vec<DataPrefix>)| {
            let permitted = other.allowed_control_instructions.get(program).map_or(&[][..], Vec::as_slice);
            (*program, intersect_prefixes(prefixes, permitted))
        };
        Self {
            allowed_programs: intersect_lists(&self.allowed_programs, &other.allowed_programs),
            allowed_authorities: intersect_options(
                &self.allowed_authorities,
                &other.allowed_authorities,
                |own, other| intersect_lists(own, other),
            ),
            allowed_actions: intersect_options(&self.allowed_actions, &other.allowed_actions, |own, other| {
                intersect_lists(own, other)
            }),
            allowed_recipients: intersect_options(&self.allowed_recipients, &other.allowed_recipients, |own, other| {
                intersect_lists(own, other)
            }),
            max_fee_lamports: self.max_fee_lamports.min(other.max_fee_lamports),
            max_transfer_lamports: self.max_transfer_lamports.min(other.max_transfer_lamports),
            period_s: self.period_s,
            max_fee_lamports_per_period: intersect_maximums(
                &self.max_fee_lamports_per_period,
                &other.max_fee_lamports_per_period,
            ),
            max_transfer_lamports_per_period: intersect_maximums(
                &self.max_transfer_lamports_per_period,
                &other.max_transfer_lamports_per_period,
            ),
            allowed_instructions: intersect_tables(
                &self.allowed_instructions,
                &other.allowed_instructions,
                |own, other| intersect_prefixes(own, other),
            ),
            allowed_control_instructions: self.allowed_control_instructions.iter().map(intersect_control).collect(),
            mints: intersect_tables(&self.mints, &other.mints, intersect_mints),
            tokens: self.tokens.clone(),
        }
    }
}
