# `outcomes --ids` called landed ids from its own CSV export unused

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as exit code 4 for `'@300:sweep`. The recommended `quorate settle` then refused that text, which permits a second trade.
- **Cause.** The CSV export puts an apostrophe before most ids. The command looked an unused id up again only without its white space.
- **Fix.** `list_id_variants` undoes white space, the apostrophe and a cell's quotation marks. `outcomes --ids`, `settle` and `explain` fail and name the difference if the
  text is unknown and a variant is known or has left the retention. Nothing is removed silently, because an id may start with an apostrophe. A bare carriage return in the file is an error.
  With a token that lacks the scope `read`, `settle` cannot check, and prints which of the two ids it settles.
- **Tests.** `crates/quorate/tests/api/exported_ids.rs`, and the unit tests of `id_variants.rs` and `commands/outcomes.rs`
- **Cost.** One read before the settlement of an id that has a variant.
