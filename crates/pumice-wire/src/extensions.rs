//! Messages that later releases extend without a new wire version.
//!
//! An extension is a tag byte, a length byte and a value. A receiver skips unknown tags, and the bytes
//! of a value after its known fields. Tag 0 starts the padding.

use crate::ParseError;
use crate::codec::{Field, read_bytes};

const HEADER_LENGTH: usize = 2;

/// The encoded length of an extension. One with the default `value` is omitted.
pub fn get_extension_length<'a, T: Field<'a> + Default + PartialEq>(value: &T) -> usize {
    match *value == T::default() {
        true => 0,
        false => HEADER_LENGTH + value.get_length(),
    }
}

/// Encodes an extension, unless `value` is the default. Panics if `value` exceeds 255 bytes.
pub fn write_extension<'a, T: Field<'a> + Default + PartialEq>(
    tag: u8,
    value: &T,
    output: &mut &mut [u8],
) {
    if *value != T::default() {
        let length = u8::try_from(value.get_length()).expect("an extension has at most 255 bytes");
        (tag, length).write(output);
        value.write(output);
    }
}

/// Takes the next extension's tag and value from `input`.
pub fn read_extension<'a>(input: &mut &'a [u8]) -> Result<Option<(u8, &'a [u8])>, ParseError> {
    if matches!(input, [] | [0, ..]) {
        return Ok(None);
    }
    let (tag, length) = <(u8, u8)>::read(input)?;
    Ok(Some((tag, read_bytes(input, length.into())?)))
}

/// Decodes a field that older senders omit. They may pad with zeros, so a truncated one is the default too.
pub fn read_optional<'a, T: Field<'a> + Default>(input: &mut &'a [u8]) -> Result<T, ParseError> {
    match T::read(input) {
        Err(ParseError::Truncated) => {
            *input = &[];
            Ok(T::default())
        }
        result => result,
    }
}

/// Defines a flat struct that is the rest of its frame, and is encoded in three parts:
///
/// 1. The required fields, in order.
/// 2. The `optional` fields, in order. They are omitted together if they and the extensions are all default.
///    This list is closed, since released receivers find each field by its offset.
/// 3. The `extensions` that are not default. New fields go here.
#[macro_export]
macro_rules! wire_message {
    (
        $(#[$meta:meta])* pub struct $name:ident {
            $($(#[$field_meta:meta])* pub $field:ident: $type:ty,)*
        }
        optional { $($(#[$optional_meta:meta])* pub $optional:ident: $optional_type:ty,)* }
        extensions {
            $($(#[$extension_meta:meta])* pub $extension:ident: $extension_type:ty = $tag:literal,)*
        }
    ) => {
        $(#[$meta])*
        pub struct $name {
            $($(#[$field_meta])* pub $field: $type,)*
            $($(#[$optional_meta])* pub $optional: $optional_type,)*
            $($(#[$extension_meta])* pub $extension: $extension_type,)*
        }

        impl $name {
            fn has_optional_part(&self) -> bool {
                false $(|| self.$optional != <$optional_type>::default())*
                    $(|| self.$extension != <$extension_type>::default())*
            }
        }

        impl $crate::codec::Field<'_> for $name {
            fn get_length(&self) -> usize {
                let optional_length = 0 $(+ $crate::codec::Field::get_length(&self.$optional))*
                    $(+ $crate::extensions::get_extension_length(&self.$extension))*;
                usize::from(self.has_optional_part()) * optional_length
                    $(+ $crate::codec::Field::get_length(&self.$field))*
            }

            fn write(&self, output: &mut &mut [u8]) {
                $($crate::codec::Field::write(&self.$field, output);)*
                if self.has_optional_part() {
                    $($crate::codec::Field::write(&self.$optional, output);)*
                    $($crate::extensions::write_extension($tag, &self.$extension, output);)*
                }
            }

            #[allow(unused_mut, unused_variables, reason = "a message may have no extension")]
            fn read(input: &mut &[u8]) -> Result<Self, $crate::ParseError> {
                let mut message = Self {
                    $($field: $crate::codec::Field::read(input)?,)*
                    $($optional: $crate::extensions::read_optional(input)?,)*
                    $($extension: Default::default(),)*
                };
                while let Some((tag, mut value)) = $crate::extensions::read_extension(input)? {
                    $(if tag == $tag {
                        message.$extension = $crate::codec::Field::read(&mut value)?;
                    })*
                }
                Ok(message)
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use crate::ParseError;
    use crate::codec::{Field, encode};

    wire_message! {
        #[derive(Debug, Default, PartialEq)]
        pub struct Message {
            pub required: u8,
        }
        optional {
            pub first: u16,
            pub second: u8,
        }
        extensions {
            pub short: u8 = 1,
            pub long: u16 = 7,
        }
    }

    fn parse_message(mut bytes: &[u8]) -> Result<Message, ParseError> {
        Message::read(&mut bytes)
    }

    #[test]
    fn default_values_are_omitted() {
        let mut message = Message::default();
        assert_eq!(encode(&message), [0]);
        message.long = 0x0102;
        assert_eq!(encode(&message), [0, 0, 0, 0, 7, 2, 1, 2]);
        assert_eq!(parse_message(&encode(&message)), Ok(message));
    }

    #[test]
    fn padding_of_any_length_reads_as_default_values() {
        for length in 1..10 {
            assert_eq!(parse_message(&vec![0; length]), Ok(Message::default()));
        }
    }

    #[test]
    fn unknown_tags_and_appended_bytes_are_skipped() {
        let message = parse_message(&[9, 0, 8, 7, 200, 2, 1, 1, 1, 3, 6, 5, 5, 0, 7]).unwrap();
        let fields = (message.first, message.second, message.short, message.long);
        assert_eq!(fields, (8, 7, 6, 0));
    }

    #[test]
    fn truncated_extension_is_an_error() {
        for extension in [&[7][..], &[7, 2, 1], &[7, 1, 1]] {
            let bytes = [&[0; 4], extension].concat();
            assert_eq!(parse_message(&bytes), Err(ParseError::Truncated));
        }
    }
}
