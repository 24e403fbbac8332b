//! Sits between `object_store` and HTTP, for two things that it cannot be told.
//!
//! - Its one time limit for every request would end each large upload on a slow link.
//! - It fails a whole listing for one key that is no path to it, such as one with `//`. Kore writes
//!   no such key, so those are left out.

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;

/// An upload may take this much longer than it would at that rate.
const UPLOAD_SLACK: Duration = Duration::from_secs(30);
const UPLOAD_BYTES_PER_SECOND_MIN: usize = 64 << 10;

/// Makes the clients of an S3 store.
#[derive(Debug)]
pub struct S3Connector;

#[derive(Debug)]
struct S3Transport {
    usual: HttpClient,
    without_time_limit: HttpClient,
}

impl HttpConnector for S3Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let connect = |options| ReqwestConnector::default().connect(&options);
        Ok(HttpClient::new(S3Transport {
            usual: connect(options.clone())?,
            without_time_limit: connect(options.clone().with_timeout_disabled())?,
        }))
    }
}

#[async_trait::async_trait]
impl HttpService for S3Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let seconds = request.body().content_length() / UPLOAD_BYTES_PER_SECOND_MIN;
        if seconds > 0 {
            let limit = UPLOAD_SLACK + Duration::from_secs(seconds as u64);
            let upload = tokio::time::timeout(limit, self.without_time_limit.execute(request));
            return upload.await.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?;
        }
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type=2"));
        let response = self.usual.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let listing =
            without_strays(&String::from_utf8_lossy(&body.bytes().await?), "Contents", "Key");
        Ok(HttpResponse::from_parts(
            head,
            without_strays(&listing, "CommonPrefixes", "Prefix").into(),
        ))
    }
}

/// Removes each `entry` element whose `key` is no path. XML escapes every `<` in a key.
fn without_strays(listing: &str, entry: &str, key: &str) -> String {
    let (start, end, key) = (format!("<{entry}>"), format!("</{entry}>"), format!("<{key}>"));
    let is_stray = |element: &str| {
        let text = element.split_once(&key).and_then(|(_, rest)| rest.split('<').next());
        // A control character is written as a numeric reference.
        text.is_some_and(|text| text.contains("&#") || Path::parse(text).is_err())
    };
    let kept = listing.split_inclusive(&end).map(|part| match part.rsplit_once(&start) {
        Some((before, element)) if is_stray(element) => before,
        _ => part,
    });
    kept.collect()
}
