//! Bounds-checked reads, and the variable-length integer of all formats in this crate.

use solana_address::Address;

/// A cursor over bytes. Every read returns `None` if the input is too short or not canonical.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    pub fn read_array<const N: usize>(&mut self) -> Option<&'a [u8; N]> {
        self.read_bytes(N)?.first_chunk()
    }

    pub fn read_arrays<const N: usize>(&mut self, count: usize) -> Option<&'a [[u8; N]]> {
        Some(self.read_bytes(count.checked_mul(N)?)?.as_chunks().0)
    }

    pub fn read_u8(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    pub fn read_u16(&mut self) -> Option<u16> {
        self.read_array().copied().map(u16::from_le_bytes)
    }

    pub fn read_u64(&mut self) -> Option<u64> {
        self.read_array().copied().map(u64::from_le_bytes)
    }

    pub fn read_address(&mut self) -> Option<Address> {
        self.read_array().copied().map(Address::new_from_array)
    }

    /// Reads the shortest LEB128 form of a `T`. For `u16` this is Solana's compact-u16.
    #[inline]
    pub fn read_varint<T: TryFrom<u64>>(&mut self) -> Option<T> {
        if let [byte @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return T::try_from((*byte).into()).ok();
        }
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.read_u8()?;
            let bits = u64::from(byte & 0x7f);
            if (bits << shift) >> shift != bits || (byte == 0 && shift > 0) {
                return None;
            }
            value |= bits << shift;
            if byte < 0x80 {
                return T::try_from(value).ok();
            }
        }
        None
    }

    pub fn read_length(&mut self) -> Option<usize> {
        self.read_varint::<u16>().map(usize::from)
    }

    pub fn read_prefixed_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.read_length()?;
        self.read_bytes(length)
    }
}

#[inline]
pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

pub(crate) fn write_prefixed_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}
