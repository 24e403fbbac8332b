//! The routes' parsers without a node behind them, for the fuzzer.

use axum::extract::Query;
use axum::http::header::HOST;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri};
use kore_control::Token;
use kore_model::Batch;
use kore_wire::pb;

use super::guard;
use super::keyed_events::SearchParameters;
use super::scans::ScanParameters;
use super::streams::{PageParameters, TailParameters};
use super::tables::{self, BatchParameters, GetParameters};

/// Parses a request as each route would. Returns whether any took its query, and whether its headers and its
/// body would do for a batch. Also returns that batch, and panics if a forwarded copy of it would differ.
pub fn parse_http(target: &[u8], headers: &[(&[u8], &[u8])], body: &[u8]) -> ([bool; 3], Batch) {
    let takes_query = Uri::try_from(target).is_ok_and(|uri| {
        let scan = |it: Query<ScanParameters>| {
            it.prefix().is_ok() & it.cursor().is_ok() & it.query().is_ok()
        };
        Query::<BatchParameters>::try_from_uri(&uri).is_ok()
            | Query::<GetParameters>::try_from_uri(&uri).is_ok()
            | Query::try_from_uri(&uri).is_ok_and(scan)
            | Query::<PageParameters>::try_from_uri(&uri).is_ok_and(|it| it.start().is_ok())
            | Query::<SearchParameters>::try_from_uri(&uri)
                .is_ok_and(|it| it.cursor(kore_model::StreamId(0)).is_ok())
            | Query::<TailParameters>::try_from_uri(&uri).is_ok_and(|it| it.positions(8).is_ok())
    });
    let header = |&(name, value): &(&[u8], &[u8])| {
        HeaderName::from_bytes(name).ok().zip(HeaderValue::from_bytes(value).ok())
    };
    let headers: HeaderMap = headers.iter().filter_map(header).collect();
    let has_user = guard::token(&headers).is_none_or(|it| Token::from(&*it).user().is_some());
    let (id, batch) = (tables::request_id(&headers).ok(), tables::parse_batch(body).ok());
    let takes_body = batch.is_some();
    let takes_headers = has_user
        & headers.get(HOST).is_none_or(guard::is_localhost_or_ip)
        & tables::check_content_type(&headers).is_ok()
        & id.is_some();
    let batch = Batch { id: id.flatten(), ..batch.unwrap_or_default() };
    assert_eq!(
        Batch::try_from(pb::Batch::from(batch.clone())),
        Ok(batch.clone()),
        "the wire changed it"
    );
    ([takes_query, takes_headers, takes_body], batch)
}
