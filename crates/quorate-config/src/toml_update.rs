//! Changes the values of a TOML file, and keeps the comments and the layout that an operator gave it.

use quorate_api::config::files::parse_toml;
use toml::Value;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table};

use crate::error::ConfigError;

/// Returns `old_text` with the values of `new_text`.
pub(crate) fn update_document(old_text: &str, new_text: &str) -> Result<String, ConfigError> {
    let (old_values, new_values): (Value, Value) = (parse_toml(old_text)?, parse_toml(new_text)?);
    let parse_document = |text: &str| text.parse::<DocumentMut>().map_err(ConfigError::from_message);
    let (mut document, new_document) = (parse_document(old_text)?, parse_document(new_text)?);
    update_table(&mut document, &old_values, &new_document, &new_values);
    Ok(document.to_string())
}

fn update_table(table: &mut Table, old_values: &Value, new_table: &Table, new_values: &Value) {
    table.retain(|key, _| new_table.contains_key(key));
    for (key, new_item) in new_table.iter().filter(|(key, _)| old_values.get(key) != new_values.get(key)) {
        match (table.get_mut(key), new_item) {
            (Some(Item::Table(child)), Item::Table(new_child)) => {
                update_table(child, &old_values[key], new_child, &new_values[key]);
            }
            (Some(Item::ArrayOfTables(entries)), Item::ArrayOfTables(new_entries)) => {
                *entries = update_entries(entries, &old_values[key], new_entries, &new_values[key]);
            }
            (Some(Item::Value(value)), Item::Value(new_value)) => {
                let old_value = std::mem::replace(value, new_value.clone());
                *value.decor_mut() = old_value.decor().clone();
            }
            // As a table with a header it would follow its siblings, and the order of the regions is significant.
            (Some(Item::Value(value)), Item::Table(new_child)) if value.is_inline_table() => {
                let old_value = std::mem::replace(value, new_child.clone().into_inline_table().into());
                *value.decor_mut() = old_value.decor().clone();
            }
            _ => drop(table.insert(key, clear_positions(new_item.clone()))),
        }
    }
}

/// The first key of an entry, such as `name` or `address`, identifies it.
fn update_entries(
    entries: &ArrayOfTables,
    old_values: &Value,
    new_entries: &ArrayOfTables,
    new_values: &Value,
) -> ArrayOfTables {
    let update_entry = |(new_index, new_entry): (usize, &Table)| {
        let new_values = &new_values[new_index];
        let has_same_id =
            |index: &usize| new_entry.iter().take(1).all(|(key, _)| old_values[*index].get(key) == new_values.get(key));
        let Some((index, entry)) = entries.iter().enumerate().find(|(index, _)| has_same_id(index)) else {
            return clear_positions(Item::Table(new_entry.clone())).into_table().expect("the item is a table");
        };
        let mut entry = entry.clone();
        update_table(&mut entry, &old_values[index], new_entry, new_values);
        entry
    };
    new_entries.iter().enumerate().map(update_entry).collect()
}

/// A table without a position is written after the one that precedes it in its parent.
fn clear_positions(mut item: Item) -> Item {
    let clear_table = |table: &mut Table| {
        table.set_position(None);
        table.iter_mut().for_each(|(_, child)| *child = clear_positions(std::mem::take(child)));
    };
    match &mut item {
        Item::Table(table) => clear_table(table),
        Item::ArrayOfTables(entries) => entries.iter_mut().for_each(clear_table),
        Item::None | Item::Value(_) => {}
    }
    item
}
