//! A plain HTTP client, which opens a connection for each request unless it is given one.

use std::error::Error;

use bytes::{Buf, Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::TokioIo;
use kore_tls::Connector;
use serde_json::Value;
use tokio::net::TcpStream;

use super::{Kore, soon};

pub type Failure = Box<dyn Error + Send + Sync>;

#[derive(Clone)]
pub struct Http {
    address: String,
    tls: Connector,
    headers: Vec<(String, String)>,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub text: String,
}

/// An answer that goes on, with a JSON value on each line.
pub struct Lines {
    body: Incoming,
    unread: BytesMut,
}

impl Answer {
    pub async fn read(response: Response<Incoming>) -> Result<Self, Failure> {
        let (head, body) = response.into_parts();
        let text = String::from_utf8(soon(body.collect()).await?.to_bytes().into())?;
        Ok(Self { status: head.status.as_u16(), headers: head.headers, text })
    }

    /// Its body, once it is known to have this status.
    #[track_caller]
    pub fn json(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text);
        serde_json::from_str(&self.text).unwrap()
    }
}

impl Lines {
    /// `None` once the answer has ended, or the connection has.
    pub async fn next(&mut self) -> Option<Value> {
        let next = async {
            loop {
                match self.unread.iter().position(|&byte| byte == b'\n') {
                    Some(0) => self.unread.advance(1),
                    Some(end) => {
                        return Some(serde_json::from_slice(&self.unread.split_to(end)).unwrap());
                    }
                    None => {
                        self.unread.extend_from_slice(self.body.frame().await?.ok()?.data_ref()?)
                    }
                }
            }
        };
        soon(next).await
    }
}

impl Kore {
    /// A cluster whose HTTP ports are known.
    pub async fn start_with_http(nodes: usize) -> Self {
        Self::start_with(kore_local::Options { reserves_http: true, ..Self::options(nodes) }).await
    }

    /// With TLS if the cluster is secured, and no token.
    pub fn http(&self, node: usize) -> Http {
        let http = Http::new(&self.nodes.http_address(node).expect("its HTTP ports were reserved"));
        let ca = Some(self.nodes.ca_file()).filter(|file| file.exists());
        Http { tls: ca.map(|ca| Connector::trusting(ca).unwrap()).unwrap_or_default(), ..http }
    }
}

impl Http {
    pub fn new(address: &str) -> Self {
        Self { address: address.into(), tls: Connector::default(), headers: Vec::new() }
            .with("host", address)
    }

    /// A client that sends this header too, in place of any of the same name.
    pub fn with(&self, name: &str, value: &str) -> Self {
        let mut client = self.clone();
        client.headers.retain(|(other, _)| other != name);
        client.headers.push((name.into(), value.into()));
        client
    }

    pub async fn get(&self, path: &str) -> Answer {
        self.send("GET", path, None).await.unwrap()
    }

    /// With as long a timeout as there is.
    pub async fn batch(&self, batch: &Value) -> Answer {
        self.send("POST", "/v1/batch?timeout=55s", Some(batch)).await.unwrap()
    }

    pub async fn lines(&self, path: &str) -> Result<Lines, Failure> {
        let response = self.open("GET", path, None).await?;
        if response.status() != 200 {
            return Err(response.status().to_string().into());
        }
        Ok(Lines { body: response.into_body(), unread: BytesMut::new() })
    }

    pub async fn send(
        &self,
        method: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Answer, Failure> {
        Answer::read(self.open(method, path, body).await?).await
    }

    /// Returns once the answer's headers have come.
    pub async fn open(
        &self,
        method: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Response<Incoming>, Failure> {
        self.request(&mut self.connect().await?, method, path, body).await
    }

    pub async fn connect(&self) -> Result<SendRequest<Full<Bytes>>, Failure> {
        let socket = TcpStream::connect(&self.address).await?;
        let socket = self.tls.handshake(socket, &self.address).await?;
        let (sender, connection) = handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection);
        Ok(sender)
    }

    pub async fn request(
        &self,
        sender: &mut SendRequest<Full<Bytes>>,
        method: &str,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Response<Incoming>, Failure> {
        let mut request = Request::builder().method(method).uri(path);
        for (name, value) in &self.headers {
            request = request.header(name, value.as_bytes());
        }
        if body.is_some() && self.headers.iter().all(|(name, _)| name != "content-type") {
            request = request.header("content-type", "application/json");
        }
        let body = Bytes::from(body.map(Value::to_string).unwrap_or_default());
        sender.ready().await?;
        Ok(soon(sender.send_request(request.body(Full::new(body))?)).await?)
    }

    /// The sum of the series whose lines begin so.
    pub async fn metric(&self, beginning: &str) -> f64 {
        let text = self.get("/metrics").await.text;
        let lines = text.lines().filter(|line| line.starts_with(beginning));
        lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
    }
}
