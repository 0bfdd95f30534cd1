//! A page of outcomes in its wire form. The rows' strings cost more than their transport, so each end of a stream converts
//! them on other threads than the connection's.

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{DecodeContext, WireType, skip_field};
use prost::{DecodeError, Message};

use crate::error::{ApiError, ErrorCode};
use crate::proto::{OutcomePage, StoredOutcome};

/// The field `OutcomePage.outcomes`.
const OUTCOMES: u32 = 1;

/// The message type of `StreamOutcomes` in the generated service.
#[derive(Clone, Debug, Default)]
pub struct EncodedOutcomePage(Bytes);

impl EncodedOutcomePage {
    /// Encodes `header` with `rows` before its own. Each row is freed while it is in the cache.
    pub fn from_rows(header: OutcomePage, rows: impl ExactSizeIterator<Item = StoredOutcome>) -> Self {
        const USUAL_ROW_BYTES: usize = 320;
        let mut bytes = Vec::with_capacity(rows.len() * USUAL_ROW_BYTES + header.encoded_len());
        rows.for_each(|row| prost::encoding::message::encode(OUTCOMES, &row, &mut bytes));
        header.encode_raw(&mut bytes);
        Self(bytes.into())
    }

    pub fn to_page(&self) -> Result<OutcomePage, ApiError> {
        OutcomePage::decode(&self.0[..]).map_err(|error| ErrorCode::Unreachable.with_message(error))
    }
}

impl From<OutcomePage> for EncodedOutcomePage {
    fn from(page: OutcomePage) -> Self {
        Self(page.encode_to_vec().into())
    }
}

impl Message for EncodedOutcomePage {
    fn encode_raw(&self, output: &mut impl BufMut) {
        output.put_slice(&self.0);
    }

    fn merge(&mut self, mut input: impl Buf) -> Result<(), DecodeError> {
        self.0 = input.copy_to_bytes(input.remaining());
        Ok(())
    }

    /// Only the field of another message would call it, and none has this type.
    fn merge_field(
        &mut self,
        number: u32,
        wire_type: WireType,
        input: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        skip_field(wire_type, number, input, context)
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wire_form_is_that_of_the_page() {
        let outcomes = vec![StoredOutcome { intent_id: Some("é".into()), slot: Some(7), ..Default::default() }; 3];
        let page = OutcomePage { outcomes, next_cursor: "next".into(), position: 3, ..Default::default() };
        let bytes = page.encode_to_vec();
        assert_eq!(EncodedOutcomePage::from(page.clone()).encode_to_vec(), bytes);
        let header = OutcomePage { outcomes: Vec::new(), ..page.clone() };
        assert_eq!(EncodedOutcomePage::from_rows(header, page.outcomes.iter().cloned()).encode_to_vec(), bytes);
        assert_eq!(EncodedOutcomePage::decode(&bytes[..]).unwrap().to_page().unwrap(), page);
        assert!(EncodedOutcomePage::decode(&bytes[..9]).unwrap().to_page().is_err());
    }
}
