//! Big-endian encoding of fields, and macros that derive it for structs and enums.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use core::num::NonZeroU16;

use arrayvec::ArrayVec;

use crate::ParseError;

/// A value with a wire encoding. Both cursors advance past the value.
pub trait Field<'a>: Sized {
    /// The number of bytes that [`Field::write`] writes.
    fn get_length(&self) -> usize;

    /// Encodes the value. Panics if `output` is shorter than [`Field::get_length`].
    fn write(&self, output: &mut &mut [u8]);

    /// Decodes a value.
    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError>;
}

/// Copies `bytes` to the start of `output` and advances it.
#[inline]
pub fn write_bytes(output: &mut &mut [u8], bytes: &[u8]) {
    let (head, tail) = core::mem::take(output).split_at_mut(bytes.len());
    head.copy_from_slice(bytes);
    *output = tail;
}

/// Takes `length` bytes from the start of `input`.
#[inline]
pub fn read_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], ParseError> {
    input.split_off(..length).ok_or(ParseError::Truncated)
}

impl<const N: usize> Field<'_> for [u8; N] {
    #[inline]
    fn get_length(&self) -> usize {
        N
    }

    #[inline]
    fn write(&self, output: &mut &mut [u8]) {
        write_bytes(output, self);
    }

    #[inline]
    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let (head, tail) = input.split_first_chunk().ok_or(ParseError::Truncated)?;
        *input = tail;
        Ok(*head)
    }
}

/// Implements [`Field`] for a type through conversions to and from another field type.
macro_rules! convert_fields {
    ($($name:ty: $encode:expr, $decode:expr;)*) => {$(
        impl Field<'_> for $name {
            #[inline]
            fn get_length(&self) -> usize {
                $encode(*self).get_length()
            }

            #[inline]
            fn write(&self, output: &mut &mut [u8]) {
                $encode(*self).write(output);
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
                Field::read(input).map($decode)
            }
        }
    )*};
}

convert_fields! {
    u8: u8::to_be_bytes, u8::from_be_bytes;
    u16: u16::to_be_bytes, u16::from_be_bytes;
    u32: u32::to_be_bytes, u32::from_be_bytes;
    u64: u64::to_be_bytes, u64::from_be_bytes;
    NonZeroU16: NonZeroU16::get, |value| NonZeroU16::new(value).unwrap_or(NonZeroU16::MIN);
    bool: u8::from, |byte: u8| byte != 0;
    Ipv4Addr: |address: Ipv4Addr| address.octets(), Ipv4Addr::from_octets;
    Ipv6Addr: |address: Ipv6Addr| address.octets(), Ipv6Addr::from_octets;
    SocketAddr: |address: SocketAddr| (address.ip(), address.port()),
        |(ip, port)| SocketAddr::new(ip, port);
}

/// The rest of the frame, so it can only be the last field.
impl<'a> Field<'a> for &'a [u8] {
    #[inline]
    fn get_length(&self) -> usize {
        self.len()
    }

    #[inline]
    fn write(&self, output: &mut &mut [u8]) {
        write_bytes(output, self);
    }

    #[inline]
    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        Ok(core::mem::take(input))
    }
}

impl<'a, A: Field<'a>, B: Field<'a>> Field<'a> for (A, B) {
    #[inline]
    fn get_length(&self) -> usize {
        self.0.get_length() + self.1.get_length()
    }

    #[inline]
    fn write(&self, output: &mut &mut [u8]) {
        self.0.write(output);
        self.1.write(output);
    }

    #[inline]
    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        Ok((A::read(input)?, B::read(input)?))
    }
}

/// The IP version in one byte, then the address.
impl Field<'_> for IpAddr {
    fn get_length(&self) -> usize {
        if self.is_ipv4() { 5 } else { 17 }
    }

    fn write(&self, output: &mut &mut [u8]) {
        match *self {
            Self::V4(address) => (4u8, address).write(output),
            Self::V6(address) => (6u8, address).write(output),
        }
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        match u8::read(input)? {
            4 => Field::read(input).map(Self::V4),
            6 => Field::read(input).map(Self::V6),
            _ => Err(ParseError::InvalidField),
        }
    }
}

/// One byte that says whether the value follows.
impl<'a, T: Field<'a>> Field<'a> for Option<T> {
    fn get_length(&self) -> usize {
        1 + self.as_ref().map_or(0, T::get_length)
    }

    fn write(&self, output: &mut &mut [u8]) {
        self.is_some().write(output);
        if let Some(value) = self {
            value.write(output);
        }
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        bool::read(input)?.then(|| T::read(input)).transpose()
    }
}

/// The item count in one byte, then the items.
impl<'a, T: Field<'a>, const N: usize> Field<'a> for ArrayVec<T, N> {
    fn get_length(&self) -> usize {
        1 + self.iter().map(T::get_length).sum::<usize>()
    }

    fn write(&self, output: &mut &mut [u8]) {
        const { assert!(N <= u8::MAX as usize) };
        (self.len() as u8).write(output);
        self.iter().for_each(|item| item.write(output));
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        let item_count = usize::from(u8::read(input)?);
        if item_count > N {
            return Err(ParseError::InvalidField);
        }
        (0..item_count).map(|_| T::read(input)).collect()
    }
}

/// The item count in four bytes, then the items. No item may have an empty encoding.
#[cfg(feature = "std")]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct List<T>(pub Vec<T>);

#[cfg(feature = "std")]
impl<'a, T: Field<'a>> Field<'a> for List<T> {
    fn get_length(&self) -> usize {
        4 + self.0.iter().map(T::get_length).sum::<usize>()
    }

    fn write(&self, output: &mut &mut [u8]) {
        (self.0.len() as u32).write(output);
        self.0.iter().for_each(|item| item.write(output));
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        let items = (0..u32::read(input)?).map(|_| T::read(input));
        items.collect::<Result<_, _>>().map(Self)
    }
}

/// A 16-bit count, then that many ignored bytes. It makes a request as long as its reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Padding(pub u16);

impl Field<'_> for Padding {
    fn get_length(&self) -> usize {
        2 + usize::from(self.0)
    }

    fn write(&self, output: &mut &mut [u8]) {
        self.0.write(output);
        let (head, tail) = core::mem::take(output).split_at_mut(self.0.into());
        head.fill(0);
        *output = tail;
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        let length = u16::read(input)?;
        read_bytes(input, length.into())?;
        Ok(Self(length))
    }
}

/// The last field of a message, which older senders omit. The default value is not encoded, and a
/// truncated one reads as the default, since those senders may pad the message with zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct Suffix<T>(pub T);

impl<'a, T: Field<'a> + Default + PartialEq> Field<'a> for Suffix<T> {
    fn get_length(&self) -> usize {
        if self.0 == T::default() {
            0
        } else {
            self.0.get_length()
        }
    }

    fn write(&self, output: &mut &mut [u8]) {
        if self.0 != T::default() {
            self.0.write(output);
        }
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        crate::extensions::read_optional(input).map(Self)
    }
}

/// Defines a struct whose [`Field`] encoding is its fields in order.
#[macro_export]
macro_rules! wire_struct {
    ($(#[$meta:meta])* $visibility:vis struct $name:ident {
        $($(#[$field_meta:meta])* $field_visibility:vis $field:ident: $type:ty,)*
    }) => {
        $(#[$meta])*
        $visibility struct $name {
            $($(#[$field_meta])* $field_visibility $field: $type,)*
        }

        impl $crate::codec::Field<'_> for $name {
            #[inline]
            fn get_length(&self) -> usize {
                0 $(+ $crate::codec::Field::get_length(&self.$field))*
            }

            #[inline]
            fn write(&self, output: &mut &mut [u8]) {
                $($crate::codec::Field::write(&self.$field, output);)*
            }

            #[inline]
            fn read(input: &mut &[u8]) -> Result<Self, $crate::ParseError> {
                Ok(Self { $($field: $crate::codec::Field::read(input)?,)* })
            }
        }
    };
}

/// Defines a fieldless enum whose [`Field`] encoding is its discriminant in one byte.
#[macro_export]
macro_rules! wire_enum {
    ($(#[$meta:meta])* $visibility:vis enum $name:ident {
        $($(#[$variant_meta:meta])* $variant:ident = $value:literal,)*
    }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        $(#[$meta])*
        #[repr(u8)]
        $visibility enum $name {
            $($(#[$variant_meta])* $variant = $value,)*
        }

        impl $crate::codec::Field<'_> for $name {
            fn get_length(&self) -> usize {
                1
            }

            fn write(&self, output: &mut &mut [u8]) {
                $crate::codec::Field::write(&(*self as u8), output);
            }

            fn read(input: &mut &[u8]) -> Result<Self, $crate::ParseError> {
                match <u8 as $crate::codec::Field>::read(input)? {
                    $($value => Ok(Self::$variant),)*
                    _ => Err($crate::ParseError::InvalidField),
                }
            }
        }
    };
}

/// Encodes `value` into a new vector.
#[cfg(feature = "std")]
pub fn encode<'a>(value: &impl Field<'a>) -> Vec<u8> {
    let mut bytes = vec![0; value.get_length()];
    value.write(&mut bytes.as_mut_slice());
    bytes
}
