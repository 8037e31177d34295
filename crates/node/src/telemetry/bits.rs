//! Exponential-Golomb codes. A code of order k spends k + 1 bits on numbers below 2^k, and two more for each doubling.

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};

use super::Malformed;

/// Fields that are not yet bytes, so that an entry that doesn't fit can be taken back.
#[derive(Default)]
pub struct Bits {
    fields: Vec<(u32, u64)>,
    length: usize,
}

impl Bits {
    pub fn fixed(&mut self, width: u32, value: u64) {
        self.fields.push((width, value));
        self.length += width as usize;
    }

    /// Returns the flag, for the caller to branch on.
    pub fn flag(&mut self, flag: bool) -> bool {
        self.fixed(1, flag.into());
        flag
    }

    pub fn unsigned(&mut self, order: u32, value: u64) {
        let shifted = value + (1 << order);
        self.fixed(shifted.ilog2() - order, 0);
        self.fixed(shifted.ilog2() + 1, shifted);
    }

    pub fn signed(&mut self, order: u32, value: i32) {
        self.unsigned(order, u64::from((value << 1 ^ value >> 31) as u32));
    }

    pub fn text(&mut self, text: Option<&str>) {
        self.unsigned(0, text.map_or(0, |text| text.len() as u64 + 1));
        text.unwrap_or_default().bytes().for_each(|byte| self.fixed(8, byte.into()));
    }

    pub fn bytes_with(&self, more: &Self) -> usize {
        (self.length + more.length).div_ceil(8)
    }

    pub fn append(&mut self, mut more: Self) {
        self.fields.append(&mut more.fields);
        self.length += more.length;
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let mut writer = BitWriter::endian(Vec::with_capacity(self.length.div_ceil(8)), BigEndian);
        for (width, value) in self.fields {
            writer.write_var(width, value).expect("each field fits its width");
        }
        writer.byte_align().expect("a vector takes any write");
        writer.into_writer()
    }
}

pub struct Reader<'a>(BitReader<&'a [u8], BigEndian>);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(BitReader::new(bytes))
    }

    pub fn fixed(&mut self, width: u32) -> Result<u64, Malformed> {
        self.0.read_var(width).map_err(|_| Malformed)
    }

    pub fn flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.fixed(1)? == 1)
    }

    pub fn unsigned(&mut self, order: u32) -> Result<u32, Malformed> {
        let width = self.0.read_unary::<1>().map_err(|_| Malformed)? + order;
        if width > u32::BITS {
            return Err(Malformed);
        }
        u32::try_from((1 << width | self.fixed(width)?) - (1 << order)).map_err(|_| Malformed)
    }

    pub fn signed(&mut self, order: u32) -> Result<i32, Malformed> {
        let zigzag = self.unsigned(order)?;
        Ok((zigzag >> 1) as i32 ^ -((zigzag & 1) as i32))
    }

    pub fn text(&mut self, bytes_max: usize) -> Result<Option<String>, Malformed> {
        let Some(length) = (self.unsigned(0)? as usize).checked_sub(1) else { return Ok(None) };
        if length > bytes_max {
            return Err(Malformed);
        }
        let bytes = self.0.read_to_vec(length).map_err(|_| Malformed)?;
        String::from_utf8(bytes).map(Some).map_err(|_| Malformed)
    }
}
