//! Protobuf fields that are read from a slice and written to a vector, without a generated message in between.

use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint, encoded_len_varint, skip_field,
};

use crate::error::{ApiError, ErrorCode};

/// One field of a message.
pub(crate) struct Field<'a> {
    pub number: u32,
    value: Value<'a>,
}

enum Value<'a> {
    Varint(u64),
    Bytes(&'a [u8]),
    Other,
}

/// Passes each field of `message` to `handle_field`.
#[inline]
pub(crate) fn read_fields<'a>(
    mut message: &'a [u8],
    mut handle_field: impl FnMut(Field<'a>) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    let report_malformed = |error| ErrorCode::MalformedRequest.with_message(error);
    while !message.is_empty() {
        let (number, wire_type) = decode_key(&mut message).map_err(report_malformed)?;
        let value = match wire_type {
            WireType::Varint => Value::Varint(decode_varint(&mut message).map_err(report_malformed)?),
            WireType::LengthDelimited => {
                let length = decode_varint(&mut message).map_err(report_malformed)?;
                let bytes = usize::try_from(length).ok().and_then(|length| message.split_off(..length));
                Value::Bytes(bytes.ok_or_else(|| create_field_error(number, "a length within its message"))?)
            }
            _ => {
                skip_field(wire_type, number, &mut message, DecodeContext::default()).map_err(report_malformed)?;
                Value::Other
            }
        };
        handle_field(Field { number, value })?;
    }
    Ok(())
}

#[cold]
fn create_field_error(number: u32, expected: &str) -> ApiError {
    ErrorCode::MalformedRequest.with_message(format_args!("Protobuf field {number}: expected {expected}"))
}

impl<'a> Field<'a> {
    #[inline]
    pub fn to_u64(&self) -> Result<u64, ApiError> {
        if let Value::Varint(value) = self.value { Ok(value) } else { Err(create_field_error(self.number, "a varint")) }
    }

    /// Protobuf truncates a longer varint.
    #[inline]
    pub fn to_u32(&self) -> Result<u32, ApiError> {
        Ok(self.to_u64()? as u32)
    }

    #[inline]
    pub fn to_bool(&self) -> Result<bool, ApiError> {
        Ok(self.to_u64()? != 0)
    }

    #[inline]
    pub fn to_bytes(&self) -> Result<&'a [u8], ApiError> {
        match self.value {
            Value::Bytes(bytes) => Ok(bytes),
            _ => Err(create_field_error(self.number, "a length-delimited value")),
        }
    }

    #[inline]
    pub fn to_str(&self) -> Result<&'a str, ApiError> {
        str::from_utf8(self.to_bytes()?).map_err(|_| create_field_error(self.number, "UTF-8"))
    }
}

/// Appends fields to a vector.
pub(crate) struct FieldWriter<'a>(pub &'a mut Vec<u8>);

impl FieldWriter<'_> {
    /// Writes nothing for `None`.
    #[inline]
    pub fn write_varint(&mut self, number: u32, value: Option<impl Into<u64>>) {
        if let Some(value) = value {
            encode_key(number, WireType::Varint, self.0);
            encode_varint(value.into(), self.0);
        }
    }

    /// Writes nothing for `None`.
    #[inline]
    pub fn write_bytes(&mut self, number: u32, bytes: Option<impl AsRef<[u8]>>) {
        if let Some(bytes) = bytes {
            encode_key(number, WireType::LengthDelimited, self.0);
            encode_varint(bytes.as_ref().len() as u64, self.0);
            self.0.extend_from_slice(bytes.as_ref());
        }
    }

    /// Reserves one byte for the length, and moves a message that needs more.
    #[inline]
    pub fn write_message(&mut self, number: u32, write_fields: impl FnOnce(&mut Self)) {
        encode_key(number, WireType::LengthDelimited, self.0);
        let length_index = self.0.len();
        self.0.push(0);
        write_fields(self);
        let content = length_index + 1..self.0.len();
        let length = content.len() as u64;
        if length < 0x80 {
            self.0[length_index] = length as u8;
        } else {
            let length_bytes = encoded_len_varint(length);
            self.0.resize(content.end + length_bytes - 1, 0);
            self.0.copy_within(content, length_index + length_bytes);
            encode_varint(length, &mut &mut self.0[length_index..]);
        }
    }
}
