//! Which edits of `[limits]` are increases, and the strictest of two tables.

use quorate_config::parse_toml;
use quorate_transaction::Limits;

const ADDRESSES: [(&str, &str); 2] =
    [("$A", "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA"), ("$B", "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v")];

/// Each has the stricter table, the more permissive one, and the key that tells them apart.
const ORDERED_PAIRS: &[(&str, &str, &str)] = &[
    ("allowed_programs = ['$A']", "allowed_programs = ['$B', '$A']", "allowed_programs"),
    ("allowed_authorities = []", "allowed_authorities = ['$A']", "allowed_authorities"),
    ("allowed_authorities = ['$A']", "", "allowed_authorities"),
    ("max_fee_lamports = 5", "", "max_fee_lamports"),
    ("max_transfer_lamports = 5", "max_transfer_lamports = 6", "max_transfer_lamports"),
    ("max_fee_lamports_per_period = 5", "", "max_fee_lamports_per_period"),
    (
        "max_transfer_lamports_per_period = 5",
        "max_transfer_lamports_per_period = 6",
        "max_transfer_lamports_per_period",
    ),
    ("period_s = 120\nmax_fee_lamports_per_period = 5", "period_s = 60\nmax_fee_lamports_per_period = 5", "period_s"),
    (
        "period_s = 172800\ntoken.bot.mint.$A.max_amount_per_period = 5",
        "token.bot.mint.$A.max_amount_per_period = 5",
        "period_s",
    ),
    ("allowed_instructions.$A = ['0c01']", "allowed_instructions.$A = ['0c']", "allowed_instructions"),
    ("allowed_instructions.$A = ['0c']", "", "allowed_instructions"),
    ("", "allowed_control_instructions.$A = ['06']", "allowed_control_instructions"),
    ("mint.$A.max_amount = 5", "mint.$A.max_amount = 6", "mint"),
    ("mint.$A.max_amount_per_period = 5", "mint.$A = {}", "mint"),
    ("mint.$A = {}", "", "mint"),
    ("token.bot.max_fee_lamports = 5", "", "token.bot.max_fee_lamports"),
    ("", "token.bot.max_fee_lamports = 1000001", "token.bot.max_fee_lamports"),
    (
        "max_fee_lamports_per_period = 5\ntoken.bot.max_fee_lamports_per_period = 9",
        "max_fee_lamports_per_period = 5",
        "token.bot.max_fee_lamports_per_period",
    ),
    (
        "allowed_control_instructions.$A = ['06']\ntoken.bot.allowed_control_instructions = {}",
        "allowed_control_instructions.$A = ['06']",
        "token.bot.allowed_control_instructions",
    ),
];

fn parse_limits(text: &str) -> Limits {
    parse_toml(&ADDRESSES.iter().fold(text.to_owned(), |text, (name, address)| text.replace(name, address))).unwrap()
}

#[test]
fn only_the_step_to_the_more_permissive_table_is_an_increase() {
    for (strict_text, permissive_text, key) in ORDERED_PAIRS {
        let [strict, permissive] = [strict_text, permissive_text].map(|text| parse_limits(text));
        assert_eq!(strict.list_increases(&permissive, ["bot"]), [format!("limits.{key}")], "{strict_text}");
        assert_eq!(permissive.list_increases(&strict, ["bot"]), [""; 0], "{strict_text}");
    }
}

#[test]
fn order_and_the_table_of_a_revoked_token_do_not_matter() {
    let older = parse_limits(
        "allowed_programs = ['$A', '$B']\nallowed_instructions.$A = ['0c', '09']\ntoken.old.max_fee_lamports = 5",
    );
    let newer =
        parse_limits("allowed_programs = ['$B', '$A']\nallowed_instructions.$A = ['09', '0c', '0c01']\nperiod_s = 7");
    assert_eq!(older.list_increases(&newer, ["bot"]), [""; 0]);
}

#[test]
fn intersection_permits_what_both_tables_do_and_no_more() {
    let tables = Vec::from_iter(
        ORDERED_PAIRS.iter().flat_map(|(strict, permissive, _)| [parse_limits(strict), parse_limits(permissive)]),
    );
    let list_increases = |older: &Limits, newer: &Limits| {
        older.list_increases(&Limits { period_s: older.period_s, ..newer.clone() }, ["bot"])
    };
    for (first, second) in tables.iter().flat_map(|first| tables.iter().map(move |second| (first, second))) {
        let common: Limits = parse_toml(&toml::to_string(&first.intersect(second)).unwrap()).unwrap();
        assert_eq!(common.period_s, first.period_s.max(second.period_s));
        assert_eq!([list_increases(first, &common), list_increases(second, &common)].concat(), [""; 0]);
        if list_increases(second, first).is_empty() {
            assert_eq!(list_increases(&common, first), [""; 0], "first={first:?}, second={second:?}");
        }
    }
}
