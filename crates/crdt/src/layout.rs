//! The collections that every lasting format spells alike.

use echelon_incident::layout::{Decode, Encode, Error, Result, decode_list, encode_list};

use crate::{Area, Audience, IdSet, Mark, Movers, Values, load_version, store_version};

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
/// before follows, and that version's set is not empty if the order asks for its outcome. So a reassignment of an earlier
/// release has the bytes that were signed.
impl<F> Encode<F> for Movers {
    fn encode(&self, out: &mut Vec<u8>) {
        let flag: IdSet = self.asks_outcome.then_some(0).into_iter().collect();
        let names_moves = self.asks_outcome || !self.after.is_empty();
        let versions = self.by_version.iter().map(|(&version, devices)| (store_version(version), devices));
        let versions = versions.chain(names_moves.then_some((0, &flag)));
        encode_list::<F>(self.by_version.len() + usize::from(names_moves), versions, out);
        if names_moves {
            encode_list::<F>(self.after.len(), self.after.iter(), out);
        }
    }
}

impl<F> Decode<F> for Movers {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let mut versions: Vec<(u64, IdSet)> = decode_list::<F, _, _>(bytes)?;
        let flag = versions.pop_if(|(version, _)| *version == 0);
        let after = if flag.is_some() { decode_list::<F, Mark, _>(bytes)? } else { Default::default() };
        Ok(Self {
            by_version: versions.into_iter().map(|(stored, devices)| (load_version(stored), devices)).collect(),
            after,
            asks_outcome: flag.is_some_and(|(_, flag)| !flag.is_empty()),
        })
    }
}

/// 0 and a set, or 1 and a list of rings.
impl<F> Encode<F> for Audience {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::List(nodes) => Encode::<F>::encode(&(0u8, nodes), out),
            Self::Area(Area(rings)) => Encode::<F>::encode(&(1u8, rings), out),
        }
    }
}

impl<F> Decode<F> for Audience {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        match Decode::<F>::decode(bytes)? {
            0u8 => Decode::<F>::decode(bytes).map(Self::List),
            1 => Decode::<F>::decode(bytes).map(|rings| Self::Area(Area(rings))),
            _ => Err(Error::DeserializeBadEnum),
        }
    }
}
