//! A serializer that writes the same bytes as postcard's, with faster integers.

use postcard::{Error, Result};
use serde::Serialize;
use serde::ser::{self, Serializer};

use super::varint::append_varint;

pub struct Encoder<'a>(pub &'a mut Vec<u8>);

/// Each method appends the varint that `$integer` computes from its arguments.
macro_rules! write_varints {
    ($($method:ident($($argument:tt: $type:ty),*) => $integer:expr;)*) => {$(
        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<()> {
            append_varint($integer, self.0);
            Ok(())
        }
    )*};
}

/// The types that no frequent message contains.
macro_rules! delegate_to_postcard {
    ($($method:ident: $type:ty,)*) => {$(
        fn $method(self, value: $type) -> Result<()> {
            postcard::to_io(&value, self.0).map(drop)
        }
    )*};
}

/// Each method begins a compound value, with the varint `$prefix` if there is one.
macro_rules! begin_compounds {
    ($($compound:ident: $method:ident($($argument:tt: $type:ty),*) $(=> $prefix:expr)?;)*) => {$(
        type $compound = Self;

        #[inline(always)]
        fn $method(self, $($argument: $type),*) -> Result<Self> {
            $(append_varint($prefix, self.0);)?
            Ok(self)
        }
    )*};
}

#[inline(always)]
pub(super) fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

impl Serializer for Encoder<'_> {
    type Ok = ();
    type Error = Error;

    write_varints! {
        serialize_bool(value: bool) => value.into();
        serialize_u16(value: u16) => value.into();
        serialize_u32(value: u32) => value.into();
        serialize_u64(value: u64) => value;
        serialize_i16(value: i16) => encode_zigzag(value.into());
        serialize_i32(value: i32) => encode_zigzag(value.into());
        serialize_i64(value: i64) => encode_zigzag(value);
        serialize_none() => 0;
        serialize_unit_variant(_: &'static str, index: u32, _: &'static str) => index.into();
    }

    delegate_to_postcard! {
        serialize_u128: u128,
        serialize_i128: i128,
        serialize_f32: f32,
        serialize_f64: f64,
        serialize_char: char,
    }

    begin_compounds! {
        SerializeSeq: serialize_seq(length: Option<usize>)
            => length.ok_or(Error::SerializeSeqLengthUnknown)? as u64;
        SerializeMap: serialize_map(length: Option<usize>)
            => length.ok_or(Error::SerializeSeqLengthUnknown)? as u64;
        SerializeTuple: serialize_tuple(_: usize);
        SerializeTupleStruct: serialize_tuple_struct(_: &'static str, _: usize);
        SerializeStruct: serialize_struct(_: &'static str, _: usize);
        SerializeTupleVariant:
            serialize_tuple_variant(_: &'static str, index: u32, _: &'static str, _: usize)
            => index.into();
        SerializeStructVariant:
            serialize_struct_variant(_: &'static str, index: u32, _: &'static str, _: usize)
            => index.into();
    }

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline(always)]
    fn serialize_u8(self, value: u8) -> Result<()> {
        self.0.push(value);
        Ok(())
    }

    #[inline(always)]
    fn serialize_i8(self, value: i8) -> Result<()> {
        self.serialize_u8(value as u8)
    }

    #[inline]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        append_varint(bytes.len() as u64, self.0);
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn serialize_str(self, text: &str) -> Result<()> {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.0.push(1);
        value.serialize(self)
    }

    fn serialize_unit(self) -> Result<()> {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &'static str) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        value: &T,
    ) -> Result<()> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &'static str,
        index: u32,
        _: &'static str,
        value: &T,
    ) -> Result<()> {
        append_varint(index.into(), self.0);
        value.serialize(self)
    }
}

/// The members of a compound value follow each other without names or separators.
macro_rules! write_members {
    ($($compound:ident: $($method:ident($($name_type:ty)?)),*;)*) => {$(
        impl ser::$compound for Encoder<'_> {
            type Ok = ();
            type Error = Error;

            $(
                #[inline(always)]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name_type,)? value: &T) -> Result<()> {
                    value.serialize(Encoder(self.0))
                }
            )*

            #[inline(always)]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

write_members! {
    SerializeSeq: serialize_element();
    SerializeMap: serialize_key(), serialize_value();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeStruct: serialize_field(&'static str);
    SerializeStructVariant: serialize_field(&'static str);
}
