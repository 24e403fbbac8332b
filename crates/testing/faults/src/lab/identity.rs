//! Faults in which an address leads to something other than its own node.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use kore_local::{Cluster, Options, network};
use kore_model::{Request, Response, StreamPartition};
use tokio::task::block_in_place;

use super::{Lab, disk, say};
use crate::node::Node;
use crate::wait;

impl Lab {
    /// Kills the node, and leaves it an empty directory until [`Self::mount`].
    pub fn unmount(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  unmount the volume of node{}", node + 1);
        disk::copy(&self.sh, &self.cluster.data_dir(node), &self.volume(node))?;
        self.may_have_moved = self.nodes() > self.replicas[0].len();
        disk::empty(&self.sh, &self.cluster.data_dir(node))
    }

    /// The operator takes the node's late volume for a lost disk.
    pub fn replace_by_mistake(&mut self, node: usize) -> Result<()> {
        say!(self, "  kore cluster replace node{}", node + 1);
        Ok(self.cluster.replace(node)?)
    }

    pub fn mount(&mut self, node: usize) -> Result<()> {
        self.kill(node)?;
        say!(self, "  mount the volume of node{}", node + 1);
        disk::copy(&self.sh, &self.volume(node), &self.cluster.data_dir(node))?;
        Ok(self.sh.remove_path(self.volume(node))?)
    }

    /// Waits until the node has said that it is ready, and all others that run.
    pub fn expect_ready(&mut self) -> Result<()> {
        Ok(block_in_place(|| self.cluster.wait_ready())?)
    }

    /// The machine on which a clone runs, numbered as if it were one more node.
    pub fn clone_host(&self) -> usize {
        self.nodes()
    }

    /// Starts a second process from a copy of the node's disk. It runs until it is dropped.
    pub fn start_clone(&mut self, node: usize) -> Result<Cluster> {
        let dir = self.copy_dir().join("clone");
        self.freeze(node);
        std::thread::sleep(super::ONSET);
        say!(self, "  clone node{}", node + 1);
        disk::copy(&self.sh, &self.cluster.data_dir(node), &dir.join("node1"))?;
        self.revive(node)?;
        let host = self.spare_host.clone().context("a clone needs a namespace")?;
        self.cluster.issue_certificate(&dir.join("certs/node1"), &host)?;
        let mut options = Options { hosts: vec![host], dir: Some(dir), ..self.options().clone() };
        options.flags.extend([
            format!("--advertise={}", self.cluster.address(node)),
            format!("--seeds={}", self.cluster.addresses().join(",")),
        ]);
        Ok(Cluster::launch(options)?)
    }

    /// Waits until the clone knows a leader for each of its replicas.
    pub async fn expect_clone_at_work(&self, clone: &Cluster, original: usize) -> Result<()> {
        let clone = Node::new(clone.address(0), &self.load.clients.libraries[0].to_builder())?;
        let clone = clone.advertised_as(self.cluster.address(original));
        wait::until("the clone takes part", || async {
            let replicas = clone.status().await?.replicas;
            let idle = replicas.iter().find(|it| it.leader.is_none() || !it.waiting_for.is_empty());
            ensure!(idle.is_none(), "{idle:?}");
            Ok(())
        })
        .await
    }

    pub fn destroy_clone(&mut self, clone: Cluster) -> Result<()> {
        say!(self, "  destroy the clone");
        drop(clone);
        disk::empty(&self.sh, &self.copy_dir())
    }

    /// The node must have stopped by itself, on learning that a clone had taken its place.
    pub fn expect_fenced(&mut self, node: usize) -> Result<()> {
        let end = block_in_place(|| self.cluster.await_end(node));
        let log = self.sh.read_file(self.cluster.log_file(node))?;
        let says_why = log.lines().rev().take(10).any(|line| line.contains("this one is fenced"));
        ensure!(end.is_some() && says_why, "node{} was not fenced: {end:?}", node + 1);
        say!(self, "  node{} was fenced", node + 1);
        Ok(())
    }

    /// The node must have stopped by itself, on learning that it was declared lost.
    pub fn expect_removed(&mut self, node: usize) -> Result<()> {
        let end = block_in_place(|| self.cluster.await_end(node));
        let log = self.sh.read_file(self.cluster.log_file(node))?;
        let says_why = log.lines().rev().take(10).any(|line| line.contains("has been removed"));
        ensure!(end.is_some() && says_why, "node{} was not turned away: {end:?}", node + 1);
        Ok(())
    }

    /// `from` is a node, or else the clients.
    pub fn misdirect(&mut self, from: Option<usize>, meant: usize, host: usize) -> Result<()> {
        let who = from.map_or("clients".into(), |node| format!("node{}", node + 1));
        say!(self, "  for {who}, the address of node{} leads to node{}", meant + 1, host + 1);
        Ok(network::misdirect(from, meant, host)?)
    }

    pub fn correct_routes(&mut self, from: Option<usize>) -> Result<()> {
        network::correct_routes(from)?;
        // The suite's plain connections stand for particular nodes, and cannot tell them apart.
        let mut plain = self.load.clients.nodes.iter().filter(|_| from.is_none());
        plain.try_for_each(Node::reconnect)
    }

    /// Every node must get an answer from every partition, by forwarding if it does not lead.
    pub async fn expect_forwarding(&self) -> Result<()> {
        let clients = &self.load.clients;
        let options = kore_wire::CallOptions::new(Duration::from_secs(2));
        let ask = async |(node, partition): (&Node, u32)| {
            let what = format!("{} reaches partition {partition}", node.address);
            let (stream, partition) = (&clients.names.payments, StreamPartition(partition));
            wait::until(&what, || async {
                let request = Request::EndOffset { stream: stream.clone(), partition };
                let response = node.call(request, options).await;
                ensure!(matches!(response, Response::Offset(_)), "{response:?}");
                Ok(())
            })
            .await
        };
        let partitions = 0..self.replicas.len() as u32;
        let pairs = clients.nodes.iter().flat_map(|it| partitions.clone().map(move |p| (it, p)));
        try_join_all(pairs.map(ask)).await.map(drop)
    }

    fn volume(&self, node: usize) -> PathBuf {
        self.copy_dir().join(format!("volume{}", node + 1))
    }
}
