//! The macros by which this crate, and those that send its types, list their layouts.

/// Implements [`Codec`](crate::codec::Codec) for structs, given their fields in order.
#[macro_export]
macro_rules! codec_structs {
    ($($(impl[$($generics:tt)*])? struct $type:ty { $($field:tt),* })*) => {$(
        impl<'a, $($($generics)*)?> $crate::codec::Codec<'a> for $type {
            #[inline(always)]
            fn read(from: &mut $crate::codec::Reader<'a>) -> Option<Self> {
                Some(Self { $($field: from.read()?),* })
            }

            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                $(self.$field.write(out);)*
            }
        }
    )*};
}

/// The same for enums. A variant that is not listed is left to the derived code.
#[macro_export]
macro_rules! codec_enums {
    ($($(impl[$($generics:tt)*])? enum $type:ty {
        $($number:literal => $variant:ident { $($field:tt $(: $name:ident)?),* }),* $(,)?
    })*) => {$(
        impl<'a, $($($generics)*)?> $crate::codec::Codec<'a> for $type {
            #[inline(always)]
            fn read(from: &mut $crate::codec::Reader<'a>) -> Option<Self> {
                Self::read_then(from, |value| value)
            }

            #[inline(always)]
            fn read_then<R>(
                from: &mut $crate::codec::Reader<'a>,
                mut then: impl FnMut(Self) -> R,
            ) -> Option<R> {
                match from.0 {
                    $([$number, rest @ ..] => {
                        from.0 = rest;
                        Some(then(Self::$variant { $($field: from.read()?),* }))
                    })*
                    _ => Some(then(from.derived()?)),
                }
            }

            #[inline(always)]
            fn write(&self, out: &mut Vec<u8>) {
                $(if let Self::$variant { $($field $(: $name)?),* } = self {
                    out.push($number);
                    $($crate::codec_first!($($name)? $field).write(out);)*
                    return;
                })*
                $crate::codec::write_derived(self, out);
            }
        }
    )*};
}

#[doc(hidden)]
#[macro_export]
macro_rules! codec_first {
    ($first:tt $($rest:tt)?) => {
        $first
    };
}

/// The same for types that are left wholly to the derived code.
#[macro_export]
macro_rules! codec_derived {
    ($($type:ty),*) => {$(
        impl<'a> $crate::codec::Codec<'a> for $type {
            #[inline(always)]
            fn read(from: &mut $crate::codec::Reader<'a>) -> Option<Self> {
                from.derived()
            }

            fn write(&self, out: &mut Vec<u8>) {
                $crate::codec::write_derived(self, out);
            }
        }
    )*};
}
