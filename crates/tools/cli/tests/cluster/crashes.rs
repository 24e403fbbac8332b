//! Nodes die under load. Nothing acknowledged is lost, and no batch is torn or applied twice.

use std::time::Duration;

use kore_client::Start;
use kore_local::Options;
use kore_model::{Event, Retention};

use crate::support::Kore;
use crate::support::load::Load;

async fn kill_each_in_turn(nodes: usize) {
    let mut kore = Kore::start(nodes).await;
    let load = Load::start(&kore).await;
    for node in 0..nodes {
        load.advance().await;
        kore.nodes.kill(node);
        load.advance().await;
        kore.nodes.restart(node).unwrap();
        kore.settle().await;
    }
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_of_three_nodes_is_killed_in_turn() {
    kill_each_in_turn(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_of_five_nodes_is_killed_in_turn() {
    kill_each_in_turn(5).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_nodes_are_killed_at_once_again_and_again() {
    kill_all_again_and_again(Kore::options(3)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_nodes_are_killed_while_their_flushes_overlap() {
    let fsync_delay = Some(Duration::from_millis(4));
    kill_all_again_and_again(Options { fsync_delay, ..Kore::options(3) }).await;
}

async fn kill_all_again_and_again(options: Options) {
    let mut kore = Kore::start_with(options).await;
    let load = Load::start(&kore).await;
    for _ in 0..4 {
        load.advance().await;
        kore.nodes.kill_all();
        (0..3).for_each(|node| kore.nodes.restart(node).unwrap());
    }
    load.advance().await;
    kore.settle().await;
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_node_is_frozen_in_turn_and_wakes_believing_that_it_leads() {
    let mut kore = Kore::start(3).await;
    let load = Load::start(&kore).await;
    for node in 0..3 {
        load.advance().await;
        kore.nodes.freeze(node);
        load.advance().await;
        kore.nodes.thaw(node);
        kore.settle().await;
    }
    load.audit(&kore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_restarts_while_another_is_down_and_needs_no_operator() {
    let mut kore = Kore::start(3).await;
    let load = Load::start(&kore).await;
    load.advance().await;
    kore.nodes.kill(2);
    load.advance().await;
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    load.advance().await;
    load.audit(&kore).await;
}

#[tokio::test]
async fn a_name_is_known_though_the_node_that_made_it_dies_at_once() {
    let mut kore = Kore::start(3).await;
    for round in 0..4 {
        kore.settle().await;
        let (name, strangers) =
            (format!("new{round}"), [kore.stranger().await, kore.stranger().await]);
        kore.client.create_stream(&name, None, Retention::default()).await.unwrap();
        kore.nodes.kill(0);
        let (placed, tail) = tokio::join!(
            strangers[0].append(&name, Event::default()),
            strangers[1].tail(&name, Start::OLDEST)
        );
        placed.and(tail).unwrap_or_else(|error| panic!("in round {round}: {error}"));
        kore.nodes.restart(0).unwrap();
    }
}
