//! Reading one adoption from one worker.
//!
//! A true one may take 200 MB, and what is decoded takes several times its bytes. So each amendment must show the
//! utility's signature and its place before the next is read.

use super::body::Body;
use super::{Failure, ReadError, WorkerSource};
use borsh::BorshDeserialize;
use gridsum_protocol::amendment::{
    AMENDMENT_BYTES_MAX, Amendment, AmendmentError, Change, RUN_AMENDMENTS_MAX,
};
use gridsum_protocol::history::{Adoption, History};
use gridsum_protocol::wire;
use std::sync::Arc;
use std::time::Duration;

impl WorkerSource {
    pub(super) async fn extend(&self, mut history: History) -> Result<History, ReadError> {
        self.blame(async {
            let body = self.open_adoption(history.adoptions().len()).await?;
            let adoption = Parts { body, buffer: Vec::new(), has_ended: false }.adoption(&history).await?;
            let shorter = history.committee_chain().clone();
            history.extend(Arc::new(adoption)).map_err(Failure::wrong)?;
            // Retired keys can sign a handover too, so the history must keep to the committees that are known.
            let (newest, last) = (history.committee_chain().newest(), history.committee_chain().last_fixed());
            let mut known = self.reader.committee_chain().epochs().map(|(_, committee)| committee);
            if known
                .any(|it| it.terms().epoch == last.terms().epoch && it.fingerprint() != last.fingerprint())
            {
                return Err(Failure::wrong("it hands over to another committee than the operators did"));
            }
            let is_handover = newest.terms().epoch > shorter.newest().terms().epoch;
            if is_handover && !self.reader.confirms(&shorter, history.committee_chain()).await {
                return Err(Failure::Unreachable("too few operators confirm its handover".into()));
            }
            Ok(history)
        })
        .await
    }

    pub(super) async fn open_adoption(&self, index: usize) -> Result<Body, Failure> {
        let request = self.get(&format!("adoptions/{index}"))?;
        Body::open(request, Duration::ZERO, (RUN_AMENDMENTS_MAX + 1) * AMENDMENT_BYTES_MAX).await
    }
}

/// An adoption's body, of which little more than one amendment is held at a time.
struct Parts {
    body: Body,
    buffer: Vec<u8>,
    has_ended: bool,
}

impl Parts {
    async fn adoption(mut self, history: &History) -> Result<Adoption, Failure> {
        wire::decode_versioned::<()>(&[self.next::<u8>().await?]).map_err(Failure::wrong)?;
        let (proof, certificate, count): (_, _, u32) = self.next().await?;
        let (mut amendments, mut place) = (Vec::new(), history.next_place());
        for _ in 0..count {
            let amendment: Amendment = self.next().await?;
            if amendment.place() != place {
                return Err(Failure::wrong(AmendmentError::OutOfPlace(history.next_place().sequence)));
            }
            // A committee needs no signature, so it must come alone.
            if count > 1 && !matches!(amendment.change(), Change::Roster(_)) {
                return Err(Failure::wrong(AmendmentError::NotAdopted));
            }
            amendment.check_warrant(history.basis_of(&amendment)).map_err(Failure::wrong)?;
            place = amendment.next_place();
            amendments.push(Arc::new(amendment));
        }
        self.fill().await?;
        match self.buffer.is_empty() {
            true => Ok(Adoption { proof, certificate, amendments }),
            false => Err(Failure::wrong("more follows the adoption")),
        }
    }

    async fn next<T: BorshDeserialize>(&mut self) -> Result<T, Failure> {
        self.fill().await?;
        let mut rest = &self.buffer[..];
        let part = T::deserialize(&mut rest).map_err(Failure::wrong)?;
        self.buffer.drain(..self.buffer.len() - rest.len());
        Ok(part)
    }

    async fn fill(&mut self) -> Result<(), Failure> {
        while self.buffer.len() < AMENDMENT_BYTES_MAX && !self.has_ended {
            match self.body.chunk().await? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None => self.has_ended = true,
            }
        }
        Ok(())
    }
}
