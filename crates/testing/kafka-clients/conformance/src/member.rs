//! One consumer of a group, and all that it has been given.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use kore_drivers::lines::{Record, Said};
use kore_drivers::{Child, Client};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub struct Member {
    got: Arc<Mutex<Vec<Record>>>,
    leave: oneshot::Sender<()>,
    listener: JoinSet<Result<()>>,
}

impl Member {
    pub fn new(client: Client, mut child: Child) -> Self {
        let (leave, mut is_leaving) = oneshot::channel();
        let mut member = Self { got: Arc::default(), leave, listener: JoinSet::new() };
        let got = member.got.clone();
        let take = move |line: String| {
            let Said::Record(record) = line.parse()? else { bail!("a consumer said {line:?}") };
            got.lock().push(record);
            Ok(())
        };
        member.listener.spawn(async move {
            loop {
                tokio::select! {
                    line = child.hear() => take(line?)?,
                    _ = &mut is_leaving => break,
                }
            }
            if client.is_tool() {
                child.signal(Signal::TERM);
            }
            child.drain().await?.into_iter().try_for_each(take)
        });
        member
    }

    /// In the order in which they came.
    pub fn got(&self) -> Vec<Record> {
        self.got.lock().clone()
    }

    /// Fails if the consumer has ended, which it never should.
    pub fn check(&mut self) -> Result<()> {
        self.listener.try_join_next().map_or(Ok(()), |ended| ended?)
    }

    /// Lets it commit and leave its group in good order, and gives all that it got.
    pub async fn leave(mut self) -> Result<Vec<Record>> {
        _ = self.leave.send(());
        self.listener.join_next().await.context("it has ended already")???;
        Ok(self.got.lock().clone())
    }
}
