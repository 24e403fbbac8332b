//! Says what an answer of S3's means, where `object_store` would misread it.
//!
//! - An error inside a 200 would pass for a write, or for an empty listing. So would a listing that is
//!   cut short. Those become a 503, which is tried again.
//! - So does a failed delete of a key that was not in the request, at which the library panics.
//! - S3 reports an upload that has stalled with a 400, which the library would not repeat.
//! - S3 asks for a write again with a 409, which the library would take for "exists".
//! - It fails a whole listing for one key that is no path to it, such as one with `//`. Kore writes
//!   no such key, so those are left out.

use object_store::client::HttpRequest;
use object_store::path::Path;
use quick_xml::escape::unescape;
use quick_xml::events::Event;
use reqwest::{Method, StatusCode};
use serde::Deserialize;

/// What a request asks for, as far as that decides which answers are sound.
#[derive(Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    List,
    /// It has the request's keys.
    Delete(Vec<String>),
    Write,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListingPage {
    #[serde(default)]
    is_truncated: bool,
    #[serde(default)]
    next_continuation_token: String,
}

#[derive(Deserialize)]
struct Deletions {
    #[serde(default, rename = "Error")]
    failed: Vec<FailedDeletion>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct FailedDeletion {
    key: String,
}

impl RequestKind {
    pub fn of(request: &HttpRequest) -> Self {
        let has = |part| request.uri().query().is_some_and(|it| it.split('&').any(|it| it == part));
        match *request.method() {
            Method::GET if has("list-type=2") => Self::List,
            Method::GET | Method::HEAD => Self::Read,
            Method::POST if has("delete") => {
                let body = request.body().as_bytes().map(|it| String::from_utf8_lossy(it));
                let body = body.unwrap_or_default();
                Self::Delete(body.split("<Object>").filter_map(|it| text_of(it, "Key")).collect())
            }
            _ => Self::Write,
        }
    }

    /// Returns the status that the answer should have had, and takes the strays out of a listing.
    pub fn judge(&self, status: StatusCode, body: &mut String) -> StatusCode {
        if !status.is_success() {
            return match text_of(body, "Code").as_deref() {
                Some("RequestTimeout") => StatusCode::REQUEST_TIMEOUT,
                Some("ConditionalRequestConflict" | "OperationAborted") => {
                    StatusCode::SERVICE_UNAVAILABLE
                }
                _ => status,
            };
        }
        if *self == Self::List {
            *body = without_strays(body, "Contents", "Key");
            *body = without_strays(body, "CommonPrefixes", "Prefix");
        }
        if self.is_answered_by(body) { status } else { StatusCode::SERVICE_UNAVAILABLE }
    }

    fn is_answered_by(&self, body: &str) -> bool {
        match self {
            Self::Read => true,
            Self::Write => !has_root(body, "Error"),
            Self::List => {
                let is_whole =
                    |it: ListingPage| !it.is_truncated || !it.next_continuation_token.is_empty();
                has_root(body, "ListBucketResult")
                    && quick_xml::de::from_str(body).is_ok_and(is_whole)
            }
            Self::Delete(keys) => {
                let is_ours = |all: Deletions| all.failed.iter().all(|it| keys.contains(&it.key));
                !has_root(body, "Error") && quick_xml::de::from_str(body).is_ok_and(is_ours)
            }
        }
    }
}

/// What a log may have of an error. S3 repeats the request's session token and signature in other
/// elements than these, and another server may repeat the token anywhere.
pub fn without_secrets(error: &str, session_token: Option<&str>) -> String {
    let summary = match ["Code", "Message"].map(|it| text_of(error, it)) {
        [Some(code), message] => format!("{code}: {}", message.unwrap_or_default()),
        [None, _] => error.into(),
    };
    session_token
        .map_or_else(|| summary.clone(), |token| summary.replace(token, "(the session token)"))
}

fn has_root(xml: &str, name: &str) -> bool {
    let mut reader = quick_xml::Reader::from_str(xml);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref() == name.as_bytes();
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// The text of the first such element. XML escapes every `<` in it.
fn text_of(xml: &str, element: &str) -> Option<String> {
    let escaped = xml.split_once(&format!("<{element}>"))?.1.split('<').next()?;
    Some(unescape(escaped).ok()?.into_owned())
}

/// Removes each `entry` element whose `key` is no path.
fn without_strays(listing: &str, entry: &str, key: &str) -> String {
    let (start, end) = (format!("<{entry}>"), format!("</{entry}>"));
    let is_stray = |element| text_of(element, key).is_none_or(|it| Path::parse(it).is_err());
    let kept = listing.split_inclusive(&end).map(|part| match part.rsplit_once(&start) {
        Some((before, element)) if is_stray(element) => before,
        _ => part,
    });
    kept.collect()
}
