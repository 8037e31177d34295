//! The collections that every lasting format spells alike.

use echelon_incident::layout::{Decode, Encode, Result, decode_list, encode_list};

use crate::{IdSet, Mark, Movers, Values, load_version, store_version};

/// A list of places in the catalogue, each with its value.
impl<F> Encode<F> for Values {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_list::<F>(self.iter().count(), self.iter(), out);
    }
}

impl<F> Decode<F> for Values {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        decode_list::<F, (u8, i32), _>(bytes)
    }
}

/// A list of versions, each with its devices. If it ends with version 0, which no move gives, a list of the moves that came
/// before follows. So a reassignment that names none has the bytes that were signed before any did.
impl<F> Encode<F> for Movers {
    fn encode(&self, out: &mut Vec<u8>) {
        let (no_one, names_moves) = (IdSet::default(), !self.after.is_empty());
        let versions = self.by_version.iter().map(|(&version, devices)| (store_version(version), devices));
        let versions = versions.chain(names_moves.then_some((0, &no_one)));
        encode_list::<F>(self.by_version.len() + usize::from(names_moves), versions, out);
        if names_moves {
            encode_list::<F>(self.after.len(), self.after.iter(), out);
        }
    }
}

impl<F> Decode<F> for Movers {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let mut versions: Vec<(u64, IdSet)> = decode_list::<F, _, _>(bytes)?;
        let names_moves = versions.pop_if(|(version, devices)| *version == 0 && devices.is_empty()).is_some();
        let after = if names_moves { decode_list::<F, Mark, _>(bytes)? } else { Default::default() };
        Ok(Self {
            by_version: versions.into_iter().map(|(stored, devices)| (load_version(stored), devices)).collect(),
            after,
        })
    }
}
