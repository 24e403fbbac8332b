//! puts ADDRESS CLIENTS BYTES SECONDS: closed loops of single puts, each read back at the end.
use std::time::{Duration, Instant};

use kore_client::{Bytes, Client, Key};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let [clients, bytes, seconds] = [2, 3, 4].map(|at| args[at].parse::<usize>().unwrap());
    let _ = Client::connect([args[1].clone()]).await.unwrap().create_table("puts").await;
    let began = Instant::now() + Duration::from_millis(700);
    let ends = began + Duration::from_secs(seconds as u64);
    let threads: Vec<_> = (0..clients.min(8))
        .map(|_| {
            let (address, share) = (args[1].clone(), clients.div_ceil(8));
            std::thread::spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
                let loops = (0..share).map(|_| work(address.clone(), bytes, began, ends));
                runtime.unwrap().block_on(futures::future::join_all(loops)).concat()
            })
        })
        .collect();
    let mut all: Vec<u32> = threads.into_iter().flat_map(|it| it.join().unwrap()).collect();
    all.sort_unstable();
    let at = |share: usize| f64::from(all[all.len() * share / 100]) / 1e3;
    println!("{} {:.2}/{:.1}", all.len() / seconds, at(50), at(99));
}

async fn work(address: String, bytes: usize, began: Instant, ends: Instant) -> Vec<u32> {
    let client = Client::connect([address]).await.unwrap();
    let noise = Bytes::from((0..bytes + 4096).map(|_| rand::random::<u8>()).collect::<Vec<_>>());
    let (me, mut times) = (rand::random::<u64>(), Vec::new());
    let table: kore_client::Name = "puts".parse().unwrap();
    for turn in 0.. {
        let (start, from) = (Instant::now(), turn % 4096);
        let key = || Key::new(table.clone(), format!("{me}/{}", turn % 16));
        let value = noise.slice(from..from + bytes);
        if client.put(key(), value.clone()).await.is_err() {
            eprintln!("failed");
            continue;
        }
        if start > ends {
            assert_eq!(client.get(key()).await.unwrap().unwrap().value, value);
            break;
        } else if start > began {
            times.push(start.elapsed().as_micros() as u32);
        }
    }
    times
}
