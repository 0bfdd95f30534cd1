//! The ids that an argument or a line may stand for. Any character may be part of an id, so none is removed silently.

use quorate_api::parse_intent_id;

/// An id that differs from the given text by what a file or a CSV export adds.
#[derive(Debug, PartialEq, Eq)]
pub struct IdVariant {
    pub intent_id: String,
    difference: &'static str,
}

impl IdVariant {
    /// Returns the error message for `text`, which has no outcome although this id is known.
    pub fn describe_mismatch(&self, text: &str) -> String {
        format!("the id {text:?} is unknown, but {:?} is or was in use; remove {}", self.intent_id, self.difference)
    }
}

/// Returns the valid ids other than `text` that it may stand for.
pub fn list_id_variants(text: &str) -> Vec<IdVariant> {
    let trimmed = text.trim();
    let quoted = trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    let unquoted = quoted.map(|cell| cell.replace("\"\"", "\""));
    let apostrophe = "the first apostrophe, which a CSV export adds";
    let variants = [
        (Some(trimmed), "the white space"),
        (text.strip_prefix('\''), apostrophe),
        (trimmed.strip_prefix('\'').filter(|_| trimmed != text), "the white space and the first apostrophe"),
        (unquoted.as_deref(), "the quotation marks of the CSV cell"),
        (unquoted.as_deref().and_then(|cell| cell.strip_prefix('\'')), "the quotation marks and the first apostrophe"),
    ];
    let create_variant = |(intent_id, difference): (Option<&str>, _)| {
        let intent_id = intent_id.filter(|&intent_id| intent_id != text && parse_intent_id(intent_id).is_ok())?;
        Some(IdVariant { intent_id: intent_id.to_owned(), difference })
    };
    variants.into_iter().filter_map(create_variant).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variants_undo_white_space_apostrophes_and_quotation_marks() {
        let cases: [(&str, &[&str]); 6] = [
            ("plain", &[]),
            ("'", &[]),
            ("'@300:sweep", &["@300:sweep"]),
            ("''a", &["'a"]),
            ("'1 ", &["'1", "1 ", "1"]),
            (r#""'1,""a""""#, &[r#"'1,"a""#, r#"1,"a""#]),
        ];
        for (text, expected) in cases {
            let intent_ids = Vec::from_iter(list_id_variants(text).into_iter().map(|variant| variant.intent_id));
            assert_eq!(intent_ids, expected, "text={text}");
        }
    }
}
