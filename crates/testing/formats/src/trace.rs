//! Finds the layout of a type, and of every type within it, by watching it deserialize.
//!
//! `serde-reflection` has the idea, but needs every nested enum to be named by its caller, and no
//! two types to share a name. Most of Kore's are private, and three are called `Message` or `Member`.
//! So this tracer deserializes the root again and again, until it has been through every variant.

use std::any::type_name;
use std::collections::{BTreeSet, HashSet};

use serde::Deserialize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Visitor};

/// It is a valid sub-batch, which is the only field of bytes that is checked as it is decoded.
const BYTES: &[u8] = &[0; 3];

/// Collects layouts. A type that contains itself would overflow the stack, and no format has one.
#[derive(Default)]
pub struct Tracer {
    /// One line for each struct, and one for each variant of an enum.
    pub lines: BTreeSet<String>,
    /// The variants within which nothing is left to see.
    finished: HashSet<(&'static str, usize)>,
    /// How many times an enum was left with a variant that is not finished.
    unfinished: usize,
}

impl Tracer {
    /// Returns the values that it made up, which together have every variant.
    pub fn trace<T: Deserialize<'static>>(&mut self) -> Vec<T> {
        let mut values = Vec::new();
        loop {
            let before = self.unfinished;
            let traced = T::deserialize(Probe { tracer: self, layout: &mut String::new() });
            values.push(
                traced.unwrap_or_else(|why| panic!("cannot trace {}: {why}", type_name::<T>())),
            );
            if self.unfinished == before {
                return values;
            }
        }
    }
}

/// Makes up one value, and appends its type to `layout`.
struct Probe<'a> {
    tracer: &'a mut Tracer,
    layout: &'a mut String,
}

/// The fields of a struct or a tuple, the one item of a sequence, or the one entry of a map.
struct Fields<'a> {
    probe: Probe<'a>,
    names: &'static [&'static str],
    next: usize,
    len: usize,
}

/// The variant that this pass goes through.
struct Variant<'a>(usize, Probe<'a>);

impl Probe<'_> {
    fn nested(&mut self) -> Probe<'_> {
        Probe { tracer: self.tracer, layout: self.layout }
    }

    fn between<T>(mut self, open: &str, close: &str, visit: impl FnOnce(Probe) -> T) -> T {
        self.layout.push_str(open);
        let value = visit(self.nested());
        self.layout.push_str(close);
        value
    }

    /// Gives a struct or a variant a line of its own.
    fn define<T>(&mut self, mut line: String, visit: impl FnOnce(Probe) -> T) -> T {
        let value = visit(Probe { tracer: self.tracer, layout: &mut line });
        self.tracer.lines.insert(line);
        value
    }

    /// Appends the name of `T`, and returns it. It has no module, so that code can move.
    fn refer_to<T>(&mut self, name: &str) -> String {
        let path = type_name::<T>();
        let name = match path.strip_prefix("kore_").and_then(|it| it.split_once("::")) {
            Some((package, _)) => format!("{package}::{name}"),
            None => {
                path.split_inclusive(['<', ' ']).filter_map(|it| it.rsplit("::").next()).collect()
            }
        };
        self.layout.push_str(&name);
        name
    }
}

impl<'a> Fields<'a> {
    fn of(probe: Probe<'a>, len: usize) -> Self {
        Self { probe, names: &[], next: 0, len }
    }
}

macro_rules! primitives {
    ($($method:ident $name:literal $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.layout.push_str($name);
            visitor.$visit($($value)?)
        }
    )*};
}

impl de::Deserializer<'static> for Probe<'_> {
    type Error = Error;

    primitives! {
        deserialize_bool "bool" visit_bool(true),
        deserialize_i8 "i8" visit_i8(1),
        deserialize_i16 "i16" visit_i16(1),
        deserialize_i32 "i32" visit_i32(1),
        deserialize_i64 "i64" visit_i64(1),
        deserialize_i128 "i128" visit_i128(1),
        deserialize_u8 "u8" visit_u8(1),
        deserialize_u16 "u16" visit_u16(1),
        deserialize_u32 "u32" visit_u32(1),
        deserialize_u64 "u64" visit_u64(1),
        deserialize_u128 "u128" visit_u128(1),
        deserialize_f32 "f32" visit_f32(1.0),
        deserialize_f64 "f64" visit_f64(1.0),
        deserialize_char "char" visit_char('a'),
        deserialize_str "str" visit_borrowed_str("a"),
        deserialize_string "str" visit_borrowed_str("a"),
        deserialize_byte_buf "bytes" visit_borrowed_bytes(BYTES),
        deserialize_unit "()" visit_unit(),
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> identifier ignored_any }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard cannot decode a type that describes itself"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        if !type_name::<V::Value>().contains("ByteArray") {
            return self.deserialize_byte_buf(visitor);
        }
        let len = size_of::<V::Value>();
        self.layout.push_str(&format!("bytes{len}"));
        visitor.visit_bytes(&vec![0; len])
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between("", "?", |probe| visitor.visit_some(probe))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between("[", "]", |probe| visitor.visit_seq(Fields::of(probe, 1)))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.between("[(", ")]", |probe| visitor.visit_map(Fields::of(probe, 2)))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.between("(", ")", |probe| visitor.visit_seq(Fields::of(probe, len)))
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        mut self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = self.refer_to::<V::Value>(name);
        self.define(name, |it| it.between("(", ")", |it| visitor.visit_newtype_struct(it)))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        mut self,
        name: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = self.refer_to::<V::Value>(name);
        self.define(name, |probe| probe.deserialize_tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        mut self,
        name: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = self.refer_to::<V::Value>(name);
        self.define(name, |probe| de::VariantAccess::struct_variant(probe, fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        mut self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (name, path) = (self.refer_to::<V::Value>(name), type_name::<V::Value>());
        let next = |tracer: &Tracer| {
            (0..variants.len()).find(|&it| !tracer.finished.contains(&(path, it)))
        };
        let (index, before) = (next(self.tracer).unwrap_or(0), self.tracer.unfinished);
        let line = format!("{name} #{index:02} {}", variants[index]);
        let value = self.define(line, |probe| visitor.visit_enum(Variant(index, probe)));
        if self.tracer.unfinished == before {
            self.tracer.finished.insert((path, index));
        }
        self.tracer.unfinished += usize::from(next(self.tracer).is_some());
        value
    }
}

impl de::SeqAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        if self.next == self.len {
            return Ok(None);
        }
        self.probe.layout.push_str(if self.next > 0 { ", " } else { "" });
        self.probe.layout.extend(self.names.get(self.next).map(|name| format!("{name}: ")));
        self.next += 1;
        seed.deserialize(self.probe.nested()).map(Some)
    }
}

impl de::MapAccess<'static> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'static>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'static>>(&mut self, seed: V) -> Result<V::Value, Error> {
        Ok(self.next_key_seed(seed)?.expect("a value follows its key"))
    }
}

impl<'a> de::EnumAccess<'static> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<V: DeserializeSeed<'static>>(
        self,
        seed: V,
    ) -> Result<(V::Value, Probe<'a>), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0 as u32))?, self.1))
    }
}

impl de::VariantAccess<'static> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        self.between("(", ")", |probe| seed.deserialize(probe))
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self, len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let len = names.len();
        self.between(" { ", " }", |probe| visitor.visit_seq(Fields { probe, names, next: 0, len }))
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "only the layouts are wanted")]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    struct Root {
        items: Vec<Option<Outer>>,
    }

    #[derive(Deserialize)]
    enum Outer {
        Empty,
        Deep { inner: Result<u8, Inner> },
    }

    #[derive(Deserialize)]
    enum Inner {
        One(String),
        Two(u32, i64),
    }

    #[test]
    fn every_variant_of_every_nested_enum_is_found() {
        let mut tracer = Tracer::default();
        tracer.trace::<Root>();
        let expected = [
            "Result<u8, Inner> #00 Ok(u8)",
            "Result<u8, Inner> #01 Err(formats::Inner)",
            "formats::Inner #00 One(str)",
            "formats::Inner #01 Two(u32, i64)",
            "formats::Outer #00 Empty",
            "formats::Outer #01 Deep { inner: Result<u8, Inner> }",
            "formats::Root { items: [formats::Outer?] }",
        ];
        assert_eq!(Vec::from_iter(tracer.lines), expected);
    }
}
