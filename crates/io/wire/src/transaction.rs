//! Decodes a step of a Kafka transaction, which one node forwards to another.

use kore_model::transaction::TransactionStep;
use kore_model::{Invalid, limits};

use crate::field::required;

/// A part can take four bytes here and over a hundred in memory, so a batch's parts are counted
/// first. Their number follows that of the first variant.
pub(crate) fn decode(bytes: &[u8]) -> Result<TransactionStep, Invalid> {
    if let Ok((0, parts)) = postcard::from_bytes::<(u32, usize)>(bytes) {
        limits::at_most("a transaction's number of parts", parts, limits::TRANSACTION_PARTS)?;
    }
    required(postcard::from_bytes(bytes).ok(), "a transaction's step")
}

#[cfg(test)]
mod tests {
    use kore_model::transaction::*;

    use super::*;

    #[test]
    fn a_transaction_batch_with_too_many_parts_is_refused_before_it_is_decoded() {
        let part = (TransactionKey::of_id(TransactionTable::Ids, ""), TransactionPart::Delete);
        let batch = |count| {
            let parts = vec![part.clone(); count];
            let request =
                TransactionRequest::Batch(TransactionBatch { parts, ..Default::default() });
            TransactionStep { request, sender: Some(7) }
        };
        let arrive = |count| decode(&crate::scan::encode_step(&batch(count)));
        assert_eq!(arrive(limits::TRANSACTION_PARTS), Ok(batch(limits::TRANSACTION_PARTS)));
        assert!(matches!(arrive(limits::TRANSACTION_PARTS + 1), Err(Invalid::TooLarge { .. })));
    }
}
