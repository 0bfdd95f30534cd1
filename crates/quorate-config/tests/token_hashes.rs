//! Outcomes and caps know a token by a 32-bit hash of its name.

use quorate_config::{TokenGrant, TokenSet};
use quorate_types::TokenId;

#[test]
fn new_token_must_not_have_the_hash_of_another_revoked_name() {
    let [revoked_name, colliding_name] = ["bot-29958", "bot-31206"];
    assert_eq!(TokenId::from_name(revoked_name), TokenId::from_name(colliding_name));
    let mut tokens = TokenSet { revoked_names: [revoked_name.to_owned()].into(), ..TokenSet::default() };
    let mut issue_token = |name| tokens.issue_token(&TokenGrant::new(name, TokenGrant::get_default_scopes(), 1));
    let error = issue_token(colliding_name).unwrap_err().to_string();
    assert!(error.contains(colliding_name) && error.contains(revoked_name), "{error}");
    issue_token(revoked_name).unwrap();
}
