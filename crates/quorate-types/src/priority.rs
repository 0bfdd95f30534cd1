//! The order in which executors serve requests.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A greater value is served first. It affects neither the transaction bytes nor the hash of a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

impl Priority {
    pub const COUNT: usize = 3;
    /// In ascending order.
    pub const ALL: [Self; Self::COUNT] = [Self::Low, Self::Normal, Self::High];

    /// Returns the index in [`Self::ALL`].
    pub fn to_index(self) -> usize {
        self as usize
    }

    pub fn to_name(self) -> &'static str {
        ["low", "normal", "high"][self.to_index()]
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl FromStr for Priority {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let priority = Self::ALL.into_iter().find(|priority| priority.to_name() == name);
        priority.ok_or_else(|| format!("expected \"high\", \"normal\" or \"low\", got {name:?}"))
    }
}
