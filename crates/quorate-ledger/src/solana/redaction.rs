//! Keeps the API keys of URLs and headers out of messages.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use reqwest::Url;

const MAX_MESSAGE_LENGTH: usize = 300;
/// A message loses every run of this many characters that a secret contains. A shorter run may be an ordinary word.
const MIN_FRAGMENT_LENGTH: usize = 6;

/// Returns `url` without the parts that can hold an API key.
pub(super) fn describe_url(url: &Url) -> String {
    url.origin().ascii_serialization()
}

/// Returns the start of a server's `message`, without what it may have quoted of `url` or `secrets`. A server can quote
/// a key in part, decoded, escaped or in another case, so fragments are compared and not whole keys.
pub(super) fn redact_message(message: &str, url: &Url, secrets: &[String]) -> String {
    let decode_text = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let convert_text = |text: &str| text.chars().map(|character| character.to_ascii_lowercase()).collect_vec();
    let credentials = [url.username(), url.password().unwrap_or_default()];
    let decoded_credentials = credentials.map(decode_text);
    let url_parts = [url.path(), url.query().unwrap_or_default()].into_iter().chain(credentials);
    let texts = url_parts
        .flat_map(|part| [part.to_owned(), decode_text(part), decode_text(&part.replace('+', " "))])
        .chain([BASE64_STANDARD.encode(decoded_credentials.join(":"))])
        .chain(secrets.iter().cloned());
    let texts = texts.map(|text| convert_text(&text)).collect_vec();
    // A credential or a header's value is a secret whatever its length.
    let short_secrets = decoded_credentials.iter().chain(secrets).map(|secret| convert_text(secret));
    let short_secrets = short_secrets.filter(|secret| (1..MIN_FRAGMENT_LENGTH).contains(&secret.len())).collect_vec();
    let fragments = texts.iter().flat_map(|text| text.windows(MIN_FRAGMENT_LENGTH));

    let characters = message.chars().filter(|character| !character.is_control());
    let message: String = characters.take(MAX_MESSAGE_LENGTH + MIN_FRAGMENT_LENGTH).collect();
    let lowercase = convert_text(&message);
    let mut is_secret = vec![false; lowercase.len()];
    for fragment in fragments.chain(short_secrets.iter().map(Vec::as_slice)) {
        for start in lowercase.windows(fragment.len()).positions(|window| window == fragment) {
            is_secret[start..start + fragment.len()].fill(true);
        }
    }
    let runs = message.chars().zip(is_secret).take(MAX_MESSAGE_LENGTH).chunk_by(|&(_, is_secret)| is_secret);
    let runs = runs.into_iter().map(|(is_secret, run)| match is_secret {
        true => "[redacted]".to_owned(),
        false => run.map(|(character, _)| character).collect::<String>(),
    });
    runs.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_redacted_in_every_part_of_the_url_and_in_every_form() {
        let cases = [
            ("http://host/?api-key=q3Zr%2B8Lm%2FxYw%3D", "q3Zr+8Lm/xYw="),
            ("http://host/?api-key=q3Zr%2B8Lm%2FxYw%3D", "q3Zr%2b8Lm%2fxYw%3d"),
            ("http://host/?api-key=q3Zr+8Lm/xYw=", "q3Zr 8Lm/xYw="),
            ("http://host/v2/q3Zr%208Lm", "q3Zr 8Lm"),
            ("http://host/v2/0123456789abcdef", "01234567"),
            ("http://q3Zr8LmxYw@host/", "q3Zr8LmxYw"),
            ("http://bot:q3%40Z@host/", "q3@Z"),
            ("http://bot:q3Zr8Lm@host/", "Ym90OnEzWnI4TG0="),
            ("http://host/q3Zr8LmxYw", "q3Zr\n8LmxYw"),
        ];
        for (url, quote) in cases {
            let message = redact_message(&format!("API key {quote} has expired"), &url.parse().unwrap(), &[]);
            assert_eq!(message, "API key [redacted] has expired", "url={url}");
        }
    }

    #[test]
    fn key_at_the_length_limit_is_redacted() {
        let prefix = ".".repeat(MAX_MESSAGE_LENGTH - 3);
        let message = redact_message(&format!("{prefix}q3Zr8Lm"), &"http://host/q3Zr8Lm".parse().unwrap(), &[]);
        assert_eq!(message, format!("{prefix}[redacted]"));
    }
}
