//! Sits between `object_store` and HTTP, for what it cannot be told.
//!
//! - Its one time limit for every request would end each large upload on a slow link.
//! - It repeats no conditional write and no delete after a timeout. Each request of Kore's may be repeated.
//! - It misreads some [answers](crate::answers).

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use crate::answers::{RequestKind, without_secrets};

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

impl S3Transport {
    async fn exchange(
        client: &HttpClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let kind = RequestKind::of(&request);
        let token = request.headers().get("x-amz-security-token").cloned();
        let response = client.execute(request).await?;
        if kind == RequestKind::Read && response.status().is_success() {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let mut body = String::from_utf8_lossy(&body.bytes().await?).into_owned();
        head.status = kind.judge(head.status, &mut body);
        if !head.status.is_success() {
            body = without_secrets(&body, token.as_ref().and_then(|it| it.to_str().ok()));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

#[async_trait::async_trait]
impl HttpService for S3Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let answer = match request.body().content_length() / UPLOAD_BYTES_PER_SECOND_MIN {
            0 => Self::exchange(&self.usual, request).await,
            seconds => {
                let limit = UPLOAD_SLACK + Duration::from_secs(seconds as u64);
                let upload = Self::exchange(&self.without_time_limit, request);
                let answer = tokio::time::timeout(limit, upload).await;
                answer.unwrap_or_else(|late| Err(HttpError::new(HttpErrorKind::Timeout, late)))
            }
        };
        answer.map_err(|error| match error.kind() {
            HttpErrorKind::Timeout | HttpErrorKind::Interrupted => {
                HttpError::new(HttpErrorKind::Request, error)
            }
            _ => error,
        })
    }
}
