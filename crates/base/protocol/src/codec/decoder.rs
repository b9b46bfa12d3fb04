//! A deserializer that accepts the same bytes as postcard's, with faster integers.

use postcard::{Error, Result};
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use super::varint::read_long_varint;

/// Holds the input that remains.
pub struct Decoder<'de>(pub &'de [u8]);

impl<'de> Decoder<'de> {
    #[inline(always)]
    fn read_byte(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or(Error::DeserializeUnexpectedEnd)
    }

    /// Reads an unsigned integer of `bit_count` bits.
    #[inline(always)]
    fn read_varint(&mut self, bit_count: u32) -> Result<u64> {
        let value;
        (value, self.0) = match *self.0 {
            [first @ ..0x80, ref remainder @ ..] => (first.into(), remainder),
            [first, second @ ..0x80, ref remainder @ ..] => {
                (u64::from(first & 0x7f) | u64::from(second) << 7, remainder)
            }
            _ => return self.read_long_varint(bit_count),
        };
        Ok(value)
    }

    #[inline(always)]
    fn read_long_varint(&mut self, bit_count: u32) -> Result<u64> {
        let (value, length) = read_long_varint(self.0);
        let max_length = bit_count.div_ceil(7) as usize;
        match self.0.get(length..) {
            Some(remainder)
                if (1..=max_length).contains(&length) && value <= u64::MAX >> (64 - bit_count) =>
            {
                self.0 = remainder;
                Ok(value)
            }
            _ if length == 0 && self.0.len() < max_length => Err(Error::DeserializeUnexpectedEnd),
            _ => Err(Error::DeserializeBadVarint),
        }
    }

    #[inline(always)]
    fn read_zigzag(&mut self, bit_count: u32) -> Result<i64> {
        self.read_varint(bit_count).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    #[inline(always)]
    fn read_length(&mut self) -> Result<usize> {
        self.read_varint(usize::BITS).map(|length| length as usize)
    }

    #[inline(always)]
    fn read_bytes(&mut self) -> Result<&'de [u8]> {
        let length = self.read_length()?;
        self.0.split_off(..length).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn read_text(&mut self) -> Result<&'de str> {
        str::from_utf8(self.read_bytes()?).or(Err(Error::DeserializeBadUtf8))
    }

    #[inline(always)]
    fn read_flag(&mut self, error: Error) -> Result<bool> {
        let byte = self.read_byte()?;
        if byte <= 1 { Ok(byte == 1) } else { Err(error) }
    }

    /// For the types that no frequent message contains.
    fn read_with_postcard<T: serde::Deserialize<'de>>(&mut self) -> Result<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0)?;
        Ok(value)
    }

    #[inline(always)]
    fn list_members(&mut self, remaining_count: usize) -> Members<'_, 'de> {
        Members { decoder: self, remaining_count }
    }
}

/// Each method passes `$value` to the visitor's method `$visit`. `$decoder` names `self`.
macro_rules! visit_values {
    ($decoder:ident; $($method:ident($($argument:tt: $type:ty),*) => $visit:ident($($value:expr)?);)*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>($decoder, $($argument: $type,)* visitor: V) -> Result<V::Value> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    visit_values! {
        self;
        deserialize_bool() => visit_bool(self.read_flag(Error::DeserializeBadBool)?);
        deserialize_u8() => visit_u8(self.read_byte()?);
        deserialize_u16() => visit_u16(self.read_varint(16)? as u16);
        deserialize_u32() => visit_u32(self.read_varint(32)? as u32);
        deserialize_u64() => visit_u64(self.read_varint(64)?);
        deserialize_u128() => visit_u128(self.read_with_postcard()?);
        deserialize_i8() => visit_i8(self.read_byte()? as i8);
        deserialize_i16() => visit_i16(self.read_zigzag(16)? as i16);
        deserialize_i32() => visit_i32(self.read_zigzag(32)? as i32);
        deserialize_i64() => visit_i64(self.read_zigzag(64)?);
        deserialize_i128() => visit_i128(self.read_with_postcard()?);
        deserialize_f32() => visit_f32(self.read_with_postcard()?);
        deserialize_f64() => visit_f64(self.read_with_postcard()?);
        deserialize_char() => visit_char(self.read_with_postcard()?);
        deserialize_str() => visit_borrowed_str(self.read_text()?);
        deserialize_string() => visit_borrowed_str(self.read_text()?);
        deserialize_bytes() => visit_borrowed_bytes(self.read_bytes()?);
        deserialize_byte_buf() => visit_borrowed_bytes(self.read_bytes()?);
        deserialize_unit() => visit_unit();
        deserialize_unit_struct(_: &'static str) => visit_unit();
        deserialize_newtype_struct(_: &'static str) => visit_newtype_struct(self);
        deserialize_seq() => visit_seq(self.read_length().map(|count| self.list_members(count))?);
        deserialize_map() => visit_map(self.read_length().map(|count| self.list_members(count))?);
        deserialize_tuple(count: usize) => visit_seq(self.list_members(count));
        deserialize_tuple_struct(_: &'static str, count: usize) => visit_seq(self.list_members(count));
        deserialize_struct(_: &'static str, fields: &'static [&'static str])
            => visit_seq(self.list_members(fields.len()));
        deserialize_enum(_: &'static str, _: &'static [&'static str]) => visit_enum(self);
    }

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_flag(Error::DeserializeBadOption)? {
            true => visitor.visit_some(self),
            false => visitor.visit_none(),
        }
    }

    /// The encoding does not describe itself.
    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::WontImplement)
    }

    serde::forward_to_deserialize_any! { identifier ignored_any }
}

struct Members<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> SeqAccess<'de> for Members<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// The provided method is not always inlined, which costs a copy of each member.
    #[inline(always)]
    fn next_element<T: serde::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        self.next_element_seed(std::marker::PhantomData)
    }

    /// A count that the input cannot hold must not cause an allocation.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        (self.remaining_count <= self.decoder.0.len()).then_some(self.remaining_count)
    }
}

impl<'de> MapAccess<'de> for Members<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }

    fn size_hint(&self) -> Option<usize> {
        SeqAccess::size_hint(self)
    }
}

impl<'de> EnumAccess<'de> for &mut Decoder<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index = self.read_varint(32)? as u32;
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Decoder<'de> {
    type Error = Error;

    #[inline(always)]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline(always)]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    #[inline(always)]
    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    #[inline(always)]
    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}
