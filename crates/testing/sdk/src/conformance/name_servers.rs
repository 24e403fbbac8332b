//! Two name servers on loopback, which this process's mount namespace uses. Each can fall silent.

use std::collections::HashMap;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

const SERVERS: [&str; 2] = ["127.0.0.53", "127.0.0.54"];
const HEADER_BYTES: usize = 12;

#[derive(Default)]
pub struct NameServers {
    pub table: Mutex<HashMap<String, Vec<Ipv4Addr>>>,
    /// How many of the servers, from the first on, answer nothing.
    pub silent: AtomicUsize,
}

impl NameServers {
    pub fn start(dir: &Path) -> Result<Arc<Self>> {
        ensure!(kore_local::network::is_enclosed(), "the machine's resolver is not ours to change");
        let (names, file) = (Arc::new(Self::default()), dir.join("resolv.conf"));
        std::fs::write(&file, SERVERS.map(|it| format!("nameserver {it}\n")).concat())?;
        let mount = Command::new("mount").arg("--bind").arg(file).arg("/etc/resolv.conf").status();
        ensure!(mount?.success(), "cannot replace resolv.conf");
        for (nth, server) in SERVERS.into_iter().enumerate() {
            let (socket, names) = (UdpSocket::bind((server, 53))?, names.clone());
            std::thread::spawn(move || {
                let mut query = [0; 1024];
                while let Ok((size, caller)) = socket.recv_from(&mut query) {
                    if nth >= names.silent.load(Relaxed) {
                        _ = names.answer(&query[..size]).map(|it| socket.send_to(&it, caller));
                    }
                }
            });
        }
        Ok(names)
    }

    /// The layout is that of RFC 1035, section 4.1.
    fn answer(&self, query: &[u8]) -> Option<Vec<u8>> {
        let (mut at, mut labels) = (HEADER_BYTES, Vec::new());
        while let length @ 1.. = usize::from(*query.get(at)?) {
            labels.push(str::from_utf8(query.get(at + 1..=at + length)?).ok()?.to_lowercase());
            at += 1 + length;
        }
        let question = query.get(HEADER_BYTES..at + 5)?;
        let known = self.table.lock().get(&labels.join(".")).cloned();
        let code = if known.is_some() { 0x80 } else { 0x83 };
        let found = known.filter(|_| query[at + 1..at + 3] == [0, 1]).unwrap_or_default();
        let header = [query[0], query[1], 0x81, code, 0, 1, 0, found.len() as u8, 0, 0, 0, 0];
        let record =
            |ip: &Ipv4Addr| [&[0xC0, 12, 0, 1, 0, 1, 0, 0, 0, 5, 0, 4], &ip.octets()[..]].concat();
        Some([&header, question, &Vec::from_iter(found.iter().flat_map(record))].concat())
    }
}
