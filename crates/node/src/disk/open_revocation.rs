//! The row of a revocation that `ic` made before it had heard every unit.

use echelon_incident::NodeId;
use echelon_incident::layout::{Decode, Encode, Result};

use super::layouts::Stored;

pub struct OpenRevocation {
    pub radio: NodeId,
    /// That of its amendment. The rows of an earlier build end before it.
    pub tag: Option<[u8; 4]>,
}

impl Encode<Stored> for OpenRevocation {
    fn encode(&self, out: &mut Vec<u8>) {
        Encode::<Stored>::encode(&self.radio, out);
        out.extend(self.tag.iter().flatten());
    }
}

impl Decode<Stored> for OpenRevocation {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        Ok(Self { radio: Decode::<Stored>::decode(bytes)?, tag: Decode::<Stored>::decode(bytes).ok() })
    }
}
