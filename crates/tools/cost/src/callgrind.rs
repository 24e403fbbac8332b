//! Reads a profile that callgrind wrote with the flags of [`FLAGS`].

use std::collections::HashMap;

use anyhow::{Context, Result};

/// A function has an entry for each chain of callers, and each instruction has a line. The caches are
/// fixed, so that counts do not depend on the machine.
pub const FLAGS: [&str; 10] = [
    "--quiet",
    "--tool=callgrind",
    "--instr-atstart=no",
    "--cache-sim=yes",
    "--I1=32768,8,64",
    "--D1=32768,8,64",
    "--LL=1048576,8,64",
    "--dump-instr=yes",
    "--compress-pos=no",
    "--separate-callers=40",
];

/// Instructions, misses of the instruction cache, and misses of the last cache.
pub type Counts = [f64; 3];

/// A function under one chain of callers.
#[derive(Default)]
pub struct Function {
    pub name: String,
    /// The file of the program or the library that has it.
    pub object: String,
    /// The cost of its own instructions, by address.
    pub own: Vec<(u64, Counts)>,
    pub callers: Vec<Call>,
}

pub struct Call {
    pub caller: u32,
    pub address: u64,
    /// Including those of all that the callee calls.
    pub instructions: f64,
}

/// The functions, by their numbers.
pub fn parse(text: &str) -> Result<HashMap<u32, Function>> {
    let (mut functions, mut objects) = (HashMap::<u32, Function>::new(), HashMap::new());
    let (mut object, mut function, mut callee) = (0, 0, None);
    for line in text.lines() {
        match line.split_once('=') {
            Some((kind @ ("ob" | "cob"), named)) => {
                let (number, name) = numbered(named)?;
                objects.entry(number).or_insert(name);
                object = if kind == "ob" { number } else { object };
            }
            Some((kind @ ("fn" | "cfn"), named)) => {
                let (number, name) = numbered(named)?;
                let entry = functions.entry(number).or_default();
                entry.name += name.split('\'').next().unwrap_or_default();
                if kind == "fn" {
                    (function, entry.object) = (number, objects[&object].into());
                } else {
                    callee = Some(number);
                }
            }
            None if line.starts_with("0x") => {
                let (address, counts) = cost(line).with_context(|| format!("in `{line}`"))?;
                match callee.take() {
                    Some(callee) => {
                        let call = Call { caller: function, address, instructions: counts[0] };
                        functions.entry(callee).or_default().callers.push(call);
                    }
                    None => functions.entry(function).or_default().own.push((address, counts)),
                }
            }
            _ => {}
        }
    }
    Ok(functions)
}

/// `(7) name`, or `(7)` once the name has been given.
fn numbered(text: &str) -> Result<(u32, &str)> {
    let (number, name) = text[1..].split_once(')').with_context(|| format!("in `{text}`"))?;
    Ok((number.parse()?, name.trim()))
}

/// An address, a line, and then Ir, Dr, Dw, I1mr, D1mr, D1mw, ILmr, DLmr and DLmw, less final zeros.
fn cost(line: &str) -> Result<(u64, Counts)> {
    let mut fields = line.split(' ');
    let address = u64::from_str_radix(&fields.next().unwrap_or_default()[2..], 16)?;
    let mut events = [0.0; 9];
    for (event, field) in events.iter_mut().zip(fields.skip(1)) {
        *event = field.parse()?;
    }
    Ok((address, [events[0], events[3], events[6..].iter().sum()]))
}
