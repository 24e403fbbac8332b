//! Stores the steps of a location's [promotion](super::promotion).
//!
//! ```text
//! log/promotion-N         step N, from 1 on
//! log/promotion-N.copy    the same, which counts if the step is damaged or missing
//! log/promotion           the last step, which counts only while there is no step 1
//! ```
//!
//! The record only grows: a step is written only if it is absent, and is found with no listing. So a
//! decision and a cancellation compete for one key, and no late or repeated request undoes either.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;

use super::find::READ_AHEAD;
use super::follow::Claim;
use super::point::ROOT;
use crate::manifest::{seal, unseal};
use crate::{Error, Promotion, Repository};

/// Neither a step nor its copy is sound.
#[derive(Clone, Copy, PartialEq, Eq)]
struct DamagedStep;

impl Repository {
    /// The last step, with its number.
    pub(super) async fn last_step(&self) -> Result<(u32, Option<Promotion>), Error> {
        // A volume that is unmounted for a moment hides a step, or shows one that was written beneath it.
        let mut found = self.read_steps().await?;
        loop {
            self.confirm(&Claim::path()).await?;
            if std::mem::replace(&mut found, self.read_steps().await?) == found {
                let (number, last) = found;
                return Ok((number, last.transpose().map_err(|_| damaged(number))?));
            }
        }
    }

    /// How many steps there are at least. It takes few round trips, however long the record is.
    pub(super) async fn count_steps(&self) -> Result<u32, Error> {
        let steps = stream::iter(1..).map(|number| self.read_step(number)).buffered(READ_AHEAD);
        let found = steps.try_take_while(|step| ready(Ok(step.is_some())));
        found.try_fold(0, |count, _| ready(Ok(count + 1))).await
    }

    pub(super) async fn has_step(&self, number: u32) -> Result<bool, Error> {
        self.exists(&step_path(number)).await
    }

    async fn read_steps(&self) -> Result<(u32, Option<Result<Promotion, DamagedStep>>), Error> {
        let (mut number, mut last) = (0, None);
        while let Some(next) = self.read_step(number + 1).await? {
            (number, last) = (number + 1, Some(next));
        }
        Ok((number, if number == 0 { self.read_sealed(&step_path(0)).await? } else { last }))
    }

    async fn read_step(
        &self,
        number: u32,
    ) -> Result<Option<Result<Promotion, DamagedStep>>, Error> {
        match self.read_sealed(&step_path(number)).await? {
            sound @ Some(Ok(_)) => Ok(sound),
            other => Ok(self.read_sealed(&copy_path(number)).await?.or(other)),
        }
    }

    async fn read_sealed(
        &self,
        path: &Path,
    ) -> Result<Option<Result<Promotion, DamagedStep>>, Error> {
        Ok(self.read(path).await?.map(|it| unseal(ROOT, &it).map_err(|_| DamagedStep)))
    }

    /// Returns the step of this number, which is `wanted` unless another was first.
    pub(super) async fn take_step(
        &self,
        number: u32,
        wanted: Promotion,
    ) -> Result<Promotion, Error> {
        let step = match unseal(ROOT, &self.write_once(&step_path(number), seal(&wanted)).await?) {
            Ok(step) => step,
            Err(_) => self.read_step(number).await?.and_then(Result::ok).ok_or(damaged(number))?,
        };
        self.write(&copy_path(number), seal(&step)).await?;
        self.write(&step_path(0), seal(&step)).await.map(|()| step)
    }
}

fn step_path(number: u32) -> Path {
    match number {
        0 => Path::from_iter([ROOT, "promotion"]),
        _ => Path::from_iter([ROOT, &format!("promotion-{number}")]),
    }
}

fn copy_path(number: u32) -> Path {
    Path::from_iter([ROOT, &format!("promotion-{number}.copy")])
}

fn damaged(number: u32) -> Error {
    Error::RecordDamaged(step_path(number).to_string())
}
