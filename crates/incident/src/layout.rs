//! Spells values as bytes for the formats that must stay readable for good: the disk, keys, and what is signed.
//!
//! The wire goes by the types' serde derives, and may change with them. These formats each list the fields of every type
//! themselves, with [`layouts!`]. A change to a type then fails to compile until each format says how to keep its bytes.
//! Numbers, text, options and lists are in postcard's encoding.

use std::sync::Arc;

use ed25519_dalek::Signature;
pub use postcard::{Error, Result};
use smallvec::{Array, SmallVec};

use crate::{IdSet, NodeId};

pub trait Encode<Format> {
    fn encode(&self, out: &mut Vec<u8>);
}

pub trait Decode<Format>: Sized {
    /// Takes its bytes off the front.
    fn decode(bytes: &mut &[u8]) -> Result<Self>;
}

pub fn to_bytes<Format>(value: &impl Encode<Format>) -> Vec<u8> {
    let mut out = Vec::new();
    value.encode(&mut out);
    out
}

/// Bytes that are left over are ignored, so a reader may ask for just the start of a record.
pub fn from_bytes<Format, T: Decode<Format>>(mut bytes: &[u8]) -> Result<T> {
    T::decode(&mut bytes)
}

/// Gives a format the layout of each type: its fields in order, and for an enum the number of each variant before them.
#[macro_export]
macro_rules! layouts {
    ($format:ty:) => {};
    ($format:ty: struct $name:ty { $($field:tt: $type:ty),* $(,)? } $($rest:tt)*) => {
        impl $crate::layout::Encode<$format> for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                $(<$type as $crate::layout::Encode<$format>>::encode(&self.$field, out);)*
            }
        }

        impl $crate::layout::Decode<$format> for $name {
            fn decode(bytes: &mut &[u8]) -> $crate::layout::Result<Self> {
                Ok(Self { $($field: <$type as $crate::layout::Decode<$format>>::decode(bytes)?),* })
            }
        }

        $crate::layout::layouts!($format: $($rest)*);
    };
    ($format:ty: enum $name:ty {
        $($number:literal = $variant:ident $({ $($field:tt: $type:ty),* })?),* $(,)?
    } $($rest:tt)*) => {
        impl $crate::layout::Encode<$format> for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                let number = match self { $(Self::$variant { .. } => $number),* };
                <u32 as $crate::layout::Encode<$format>>::encode(&number, out);
                $($($(if let Self::$variant { $field: value, .. } = self {
                    <$type as $crate::layout::Encode<$format>>::encode(value, out);
                })*)?)*
            }
        }

        impl $crate::layout::Decode<$format> for $name {
            fn decode(bytes: &mut &[u8]) -> $crate::layout::Result<Self> {
                match <u32 as $crate::layout::Decode<$format>>::decode(bytes)? {
                    $($number => Ok(Self::$variant {
                        $($($field: <$type as $crate::layout::Decode<$format>>::decode(bytes)?),*)?
                    }),)*
                    _ => Err($crate::layout::Error::DeserializeBadEnum),
                }
            }
        }

        $crate::layout::layouts!($format: $($rest)*);
    };
}
pub use layouts;

/// Numbers and text.
macro_rules! by_serde {
    ($($type:ty),*) => {$(
        impl<F> Encode<F> for $type {
            fn encode(&self, out: &mut Vec<u8>) {
                postcard::to_io(self, out).expect("a vector takes any bytes");
            }
        }

        impl<F> Decode<F> for $type {
            fn decode(bytes: &mut &[u8]) -> Result<Self> {
                let value;
                (value, *bytes) = postcard::take_from_bytes(bytes)?;
                Ok(value)
            }
        }
    )*};
}

by_serde!((), bool, u8, u32, u64, usize, i32, i64, String);

impl<F> Encode<F> for str {
    fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("a vector takes any bytes");
    }
}

impl<F> Decode<F> for Box<str> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        <String as Decode<F>>::decode(bytes).map(Self::from)
    }
}

impl<F, const N: usize> Encode<F> for [u8; N] {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }
}

impl<F, const N: usize> Decode<F> for [u8; N] {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let array;
        (array, *bytes) = bytes.split_first_chunk().ok_or(Error::DeserializeUnexpectedEnd)?;
        Ok(*array)
    }
}

impl<F, T: Encode<F>> Encode<F> for Option<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.is_some().into());
        self.iter().for_each(|value| value.encode(out));
    }
}

impl<F, T: Decode<F>> Decode<F> for Option<T> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        <bool as Decode<F>>::decode(bytes)?.then(|| T::decode(bytes)).transpose()
    }
}

/// What a later version has added to the end of a record. It takes no bytes while it has its default, so an older record reads
/// as having that. Several additions share one tail, as a tuple.
#[derive(Default, PartialEq)]
pub struct Tail<T>(pub T);

impl<F, T: Encode<F> + Default + PartialEq> Encode<F> for Tail<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        if self.0 != T::default() {
            self.0.encode(out);
        }
    }
}

impl<F, T: Decode<F> + Default> Decode<F> for Tail<T> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        if bytes.is_empty() { Ok(Self(T::default())) } else { T::decode(bytes).map(Self) }
    }
}

pub fn encode_list<F>(length: usize, items: impl Iterator<Item: Encode<F>>, out: &mut Vec<u8>) {
    Encode::<F>::encode(&length, out);
    items.for_each(|item| item.encode(out));
}

/// A damaged length reserves nothing, as the list grows only by what is read.
pub fn decode_list<F, T: Decode<F>, List: FromIterator<T>>(bytes: &mut &[u8]) -> Result<List> {
    (0..<usize as Decode<F>>::decode(bytes)?).map(|_| T::decode(bytes)).collect()
}

impl<F, T: Encode<F>> Encode<F> for [T] {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_list(self.len(), self.iter(), out);
    }
}

impl<F, T: Encode<F>> Encode<F> for Vec<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_slice().encode(out);
    }
}

impl<F, T: Decode<F>> Decode<F> for Vec<T> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        decode_list(bytes)
    }
}

impl<F, A: Array<Item: Encode<F>>> Encode<F> for SmallVec<A> {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_slice().encode(out);
    }
}

impl<F, A: Array<Item: Decode<F>>> Decode<F> for SmallVec<A> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        decode_list(bytes)
    }
}

impl<F, T: Decode<F>> Decode<F> for Box<[T]> {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        decode_list(bytes)
    }
}

impl<F, T: Encode<F> + ?Sized> Encode<F> for &T {
    fn encode(&self, out: &mut Vec<u8>) {
        T::encode(self, out);
    }
}

macro_rules! pointers {
    ($($pointer:ident),*) => {$(
        impl<F, T: Encode<F> + ?Sized> Encode<F> for $pointer<T> {
            fn encode(&self, out: &mut Vec<u8>) {
                T::encode(self, out);
            }
        }

        impl<F, T: Decode<F>> Decode<F> for $pointer<T> {
            fn decode(bytes: &mut &[u8]) -> Result<Self> {
                T::decode(bytes).map(Self::new)
            }
        }
    )*};
}

pointers!(Box, Arc);

macro_rules! tuples {
    ($(($($place:tt $type:ident),*))*) => {$(
        impl<F, $($type: Encode<F>),*> Encode<F> for ($($type),*) {
            fn encode(&self, out: &mut Vec<u8>) {
                $(self.$place.encode(out);)*
            }
        }

        impl<F, $($type: Decode<F>),*> Decode<F> for ($($type),*) {
            fn decode(bytes: &mut &[u8]) -> Result<Self> {
                Ok(($($type::decode(bytes)?),*))
            }
        }
    )*};
}

tuples!((0 A, 1 B) (0 A, 1 B, 2 C) (0 A, 1 B, 2 C, 3 D) (0 A, 1 B, 2 C, 3 D, 4 E));

impl<F> Encode<F> for NodeId {
    fn encode(&self, out: &mut Vec<u8>) {
        <u32 as Encode<F>>::encode(&self.0, out);
    }
}

impl<F> Decode<F> for NodeId {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        <u32 as Decode<F>>::decode(bytes).map(Self)
    }
}

impl<F> Encode<F> for Signature {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.to_bytes());
    }
}

impl<F> Decode<F> for Signature {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        Decode::<F>::decode(bytes).map(|bytes| Self::from_bytes(&bytes))
    }
}

/// A list of runs: each one's distance from the end of the one before, and its length.
impl<F> Encode<F> for IdSet {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut end = 0;
        let steps = self.runs().map(|run| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start));
        encode_list::<F>(self.runs().count(), steps, out);
    }
}

impl<F> Decode<F> for IdSet {
    fn decode(bytes: &mut &[u8]) -> Result<Self> {
        let mut end = 0u32;
        let run = |(gap, length): (u32, u32)| {
            let start = end.checked_add(gap)?;
            end = start.checked_add(length)?;
            Some(start..end)
        };
        let steps: Vec<_> = decode_list::<F, _, _>(bytes)?;
        steps.into_iter().map(run).collect::<Option<_>>().ok_or(Error::DeserializeBadEncoding)
    }
}
