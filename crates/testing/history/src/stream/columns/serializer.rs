//! Splits a value into the fields that postcard would write, in the same order.

use flushline_protocol::codec;
use postcard::{Error, Result};
use serde::ser::{self, Serialize, Serializer};

use super::{Coding, ColumnEncoder, encode_zigzag, write_varint};

type Name = &'static str;

/// Defines methods that append a value with `$append`.
macro_rules! serialize_with {
    ($append:ident: $($method:ident($type:ty)),*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result<()> {
            self.$append(value);
            Ok(())
        }
    )*};
}

impl ColumnEncoder {
    fn append_unsigned(&mut self, value: impl Into<u64>) {
        self.append_integer(value.into());
    }

    fn append_signed(&mut self, value: impl Into<i64>) {
        self.append_integer(encode_zigzag(value.into()));
    }

    fn append_byte(&mut self, value: impl Into<u8>) {
        self.start_value(Coding::Byte).push(value.into());
    }

    fn append_string(&mut self, value: impl AsRef<[u8]>) {
        let values = self.start_value(Coding::String);
        write_varint(values, value.as_ref().len() as u64);
        values.extend_from_slice(value.as_ref());
    }

    fn append_opaque(&mut self, value: impl Serialize) {
        // The length of the encoding can vary, so its bytes form a list.
        let mut list = List::new(self);
        for byte in codec::encode(&value) {
            list.start_element().append_byte(byte);
        }
        list.append_continuation(false);
    }
}

impl<'a> Serializer for &'a mut ColumnEncoder {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = List<'a>;
    type SerializeMap = List<'a>;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    serialize_with!(append_byte: serialize_bool(bool), serialize_u8(u8));
    serialize_with!(append_unsigned: serialize_u16(u16), serialize_u32(u32), serialize_u64(u64));
    serialize_with!(append_signed: serialize_i16(i16), serialize_i32(i32), serialize_i64(i64));
    serialize_with!(append_string: serialize_str(&str), serialize_bytes(&[u8]));
    serialize_with!(append_opaque: serialize_i8(i8), serialize_i128(i128), serialize_u128(u128));
    serialize_with!(append_opaque: serialize_f32(f32), serialize_f64(f64), serialize_char(char));

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_unit(self) -> Result<()> {
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> Result<()> {
        Ok(())
    }

    fn serialize_none(self) -> Result<()> {
        self.serialize_unit_variant("Option", 0, "None")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.serialize_newtype_variant("Option", 1, "Some", value)
    }

    #[inline]
    fn serialize_unit_variant(self, _: Name, tag: u32, _: Name) -> Result<()> {
        self.append_tag(Coding::Tag, tag);
        Ok(())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Result<()> {
        self.field_name = name;
        value.serialize(self)
    }

    fn serialize_newtype_variant<T>(self, _: Name, tag: u32, _: Name, value: &T) -> Result<()>
    where
        T: Serialize + ?Sized,
    {
        self.append_tag(Coding::Tag, tag);
        value.serialize(self)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<List<'a>> {
        let length = length.ok_or(Error::SerializeSeqLengthUnknown)?;
        let index = self.find_column(|_| Coding::Varint);
        self.encode_integer(index, length as u64);
        Ok(List::new(self))
    }

    fn serialize_map(self, length: Option<usize>) -> Result<List<'a>> {
        self.serialize_seq(length)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_tuple_struct(self, _: Name, _: usize) -> Result<Self> {
        Ok(self)
    }

    fn serialize_struct(self, _: Name, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_tuple_variant(self, _: Name, tag: u32, _: Name, _: usize) -> Result<Self> {
        self.append_tag(Coding::Tag, tag);
        Ok(self)
    }

    #[inline]
    fn serialize_struct_variant(self, _: Name, tag: u32, _: Name, _: usize) -> Result<Self> {
        self.append_tag(Coding::Tag, tag);
        Ok(self)
    }
}

/// Implements the traits of values that consist of a fixed number of fields.
macro_rules! implement_compound {
    ($($trait:ident::$method:ident($($name:ident)?)),*) => {$(
        impl ser::$trait for &mut ColumnEncoder {
            type Ok = ();
            type Error = Error;

            #[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? value: &T) -> Result<()> {
                $(self.field_name = $name;)?
                value.serialize(&mut **self)
            }

            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

implement_compound!(
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(name),
    SerializeStructVariant::serialize_field(name)
);

/// A cycle of the automaton, so that all elements of a list or a map share their columns.
pub struct List<'a> {
    encoder: &'a mut ColumnEncoder,
    continuation_column: usize,
}

impl<'a> List<'a> {
    fn new(encoder: &'a mut ColumnEncoder) -> Self {
        Self { continuation_column: encoder.find_column(|_| Coding::Continuation), encoder }
    }

    fn append_continuation(&mut self, has_element: bool) {
        self.encoder.link_column(self.continuation_column);
        self.encoder.append_tag(Coding::Continuation, has_element.into());
    }

    fn start_element(&mut self) -> &mut ColumnEncoder {
        self.append_continuation(true);
        self.encoder
    }
}

impl ser::SerializeSeq for List<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        value.serialize(self.start_element())
    }

    fn end(mut self) -> Result<()> {
        self.append_continuation(false);
        Ok(())
    }
}

impl ser::SerializeMap for List<'_> {
    type Ok = ();
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        key.serialize(self.start_element())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        value.serialize(&mut *self.encoder)
    }

    fn end(self) -> Result<()> {
        ser::SerializeSeq::end(self)
    }
}
