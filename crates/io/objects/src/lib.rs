//! Opens an object store from a URL that an operator gave.
//!
//! | URL | store |
//! |---|---|
//! | `/var/backups`, `backups`, `file:///var/backups` | A directory. Every write is synced. |
//! | `s3://bucket/prefix` | S3, or any server that speaks its protocol. |
//!
//! S3's credentials, region and endpoint come from the usual `AWS_*` variables, from a profile in
//! `~/.aws`, or from the machine's role.
//! A query overrides the settings that are not secret, as in
//! `s3://bucket/prefix?endpoint=http://127.0.0.1:9000&region=eu-west-1`. No variable can send the
//! requests of a location that has an `endpoint` to another server or bucket.

mod answers;
mod bucket;
mod mount;
mod profile;
mod transport;
mod unfinished;
mod volume;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

pub use object_store;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ObjectStore, RetryConfig};
use thiserror::Error;
use url::Url;

use self::bucket::S3Bucket;
use self::mount::LocalMount;
use self::profile::AwsProfile;
use self::transport::S3Connector;
pub use self::unfinished::UnfinishedWrites;
pub use self::volume::{HeldDirectory, MountPoint, Volume};

/// Credentials are not among these, because a URL ends up in logs and in the list of processes.
const S3_SETTINGS: [&str; 3] = ["endpoint", "region", "virtual_hosted_style_request"];
/// The variables that say where requests go. They describe another server than a location's own.
const ADDRESSING: [AmazonS3ConfigKey; 4] = [
    AmazonS3ConfigKey::Endpoint,
    AmazonS3ConfigKey::S3Endpoint,
    AmazonS3ConfigKey::S3Express,
    AmazonS3ConfigKey::VirtualHostedStyleRequest,
];
/// The longest pause between two tries of a request.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(2);

/// What to do about a directory that does not exist. A bucket is never created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfMissing {
    Create,
    Fail,
    /// It reads as empty until it appears, or is written to. Opening it does not wait for its mount.
    Ignore,
}

/// Why a store cannot be opened. No message repeats the URL, which may hold a secret by mistake.
#[derive(Debug, Error)]
pub enum OpenError {
    #[error("the location must be a directory, a file:// URL or an s3://bucket/prefix URL")]
    BadUrl,
    #[error(
        "an S3 URL takes only the settings {S3_SETTINGS:?}, each once. Give credentials in AWS_* variables"
    )]
    BadSetting,
    #[error(
        "an S3 server is named by an http:// or https:// endpoint, as in s3://bucket/prefix?endpoint=http://host:9000"
    )]
    BadEndpoint,
    #[error(
        "with virtual_hosted_style_request, the bucket's name is put before the endpoint's host, so that must be a DNS name which does not begin with it already"
    )]
    BadVirtualHost,
    #[error("cannot read the AWS file {}: {why}", path.display())]
    AwsFile { path: PathBuf, why: String },
    #[error("neither AWS's config file nor its credentials file has the profile {0}")]
    MissingProfile(String),
    #[error("the AWS profile names the services {0}, but its config file has no [services {0}]")]
    MissingServices(String),
    #[error(
        "the AWS profile {0} has no keys. For one that uses SSO, a role or a process, set the variables that `aws configure export-credentials --format env` prints"
    )]
    ProfileWithoutKeys(String),
    #[error("{0} has a character that no request can carry, such as a space or a line break")]
    BadCharacter(String),
    #[error("cannot use the directory {}: {cause}", path.display())]
    Directory { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Store(#[from] object_store::Error),
}

/// Opens the store at `location`. Paths in it are relative to the directory or the prefix. Nothing
/// is sent to S3 yet, so wrong credentials show only at the first request. A request that
/// S3 fails or does not answer is tried again for `stall_timeout`.
pub fn open(
    location: &str,
    if_missing: IfMissing,
    stall_timeout: Duration,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    open_with(location, if_missing, stall_timeout, std::env::vars_os().filter_map(unicode))
}

/// Like [`open`], with `variables` in place of the process's environment.
pub fn open_with(
    location: &str,
    if_missing: IfMissing,
    stall_timeout: Duration,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    if let Some(path) = directory(location) {
        return Ok(files_in(&absolute(&path, if_missing)?)?);
    }
    let url = Url::parse(location).map_err(|_| OpenError::BadUrl)?;
    match url.scheme() {
        "s3" => open_s3(&url, stall_timeout, variables),
        _ => Err(OpenError::BadUrl),
    }
}

/// Like [`open`], but a directory is a [`Volume`] with these markers.
pub fn open_marked(
    location: &str,
    if_missing: IfMissing,
    stall_timeout: Duration,
    markers: &'static [&'static str],
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    let Some(path) = directory(location) else { return open(location, if_missing, stall_timeout) };
    Ok(Arc::new(Volume::new(Arc::new(LocalMount(absolute(&path, if_missing)?)), markers)))
}

/// The directory that a location names, if it names one.
pub fn directory(location: &str) -> Option<PathBuf> {
    // `s3:/bucket` is a mistyped URL, and must not become a local directory.
    if !location.contains("://") && !location.to_ascii_lowercase().starts_with("s3:") {
        return Some(location.into());
    }
    Url::parse(location).ok().filter(|it| it.scheme() == "file")?.to_file_path().ok()
}

fn absolute(path: &Path, if_missing: IfMissing) -> Result<PathBuf, OpenError> {
    let absolute = match if_missing {
        IfMissing::Create => std::fs::create_dir_all(path).and_then(|()| path.canonicalize()),
        IfMissing::Fail => std::fs::read_dir(path).and_then(|_| path.canonicalize()),
        IfMissing::Ignore => without_parent_parts(path),
    };
    absolute.map_err(|cause| OpenError::Directory { path: path.into(), cause })
}

fn files_in(absolute: &Path) -> object_store::Result<Arc<dyn ObjectStore>> {
    let prefix = object_store::path::Path::from_absolute_path(absolute)?;
    Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)))
}

/// Makes the path absolute, and looks at it only as far as its last `..`.
fn without_parent_parts(path: &Path) -> std::io::Result<PathBuf> {
    match path.ancestors().find(|it| it.ends_with("..")) {
        Some(head) => {
            Ok(head.canonicalize()?.join(path.strip_prefix(head).expect("it is an ancestor")))
        }
        None => std::path::absolute(path),
    }
}

fn open_s3(
    url: &Url,
    stall_timeout: Duration,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>, OpenError> {
    if has_login(url) {
        return Err(OpenError::BadSetting);
    }
    // The HTTP client takes its cryptography from the process's default, which may be set already.
    #[expect(deprecated, reason = "the post-quantum provider needs CMake to build")]
    let provider = rustls::crypto::ring::default_provider();
    _ = provider.install_default();
    let backoff = BackoffConfig { max_backoff: RETRY_PAUSE_MAX, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: stall_timeout };
    let bucket = s3_settings(url, variables)?.with_retry(retry).with_http_connector(S3Connector);
    let bucket = S3Bucket::open(bucket)?;
    let prefix = object_store::path::Path::from_url_path(url.path());
    Ok(Arc::new(PrefixStore::new(bucket, prefix.map_err(|_| OpenError::BadUrl)?)))
}

fn has_login(url: &Url) -> bool {
    !url.username().is_empty() || url.password().is_some()
}

fn s3_settings(
    url: &Url,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<AmazonS3Builder, OpenError> {
    let query: BTreeMap<_, _> = url.query_pairs().collect();
    if query.len() != url.query_pairs().count() || url.fragment().is_some() {
        return Err(OpenError::BadSetting);
    }
    // Whoever wrote `s3://host:9000/bucket` did not mean a bucket of that name at Amazon.
    if url.port().is_some() {
        return Err(OpenError::BadEndpoint);
    }
    let bucket = url.host_str().ok_or(OpenError::BadUrl)?;
    let mut builder = AmazonS3Builder::new();
    // A secret that was read from a file often ends with a line break.
    let trimmed = variables.into_iter().map(|(name, value)| (name, value.trim().to_owned()));
    let variables = BTreeMap::from_iter(trimmed.filter(|(_, value)| !value.is_empty()));
    for (name, value) in variables.iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if let Ok(key) = name.to_ascii_lowercase().parse()
            && !(query.contains_key("endpoint") && ADDRESSING.contains(&key))
        {
            builder = builder.with_config(key, value);
        }
    }
    for (name, value) in query {
        let key = name.parse().ok().filter(|_| S3_SETTINGS.contains(&&*name));
        builder = builder.with_config(key.ok_or(OpenError::BadSetting)?, value);
    }
    let setting = |key| builder.get_config_value(&key);
    let endpoint = setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint));
    let profile = AwsProfile::new(&variables);
    let endpoint = if endpoint.is_some() { endpoint } else { profile.endpoint()? };
    let endpoint = endpoint.map(|it| Url::parse(&it).map_err(|_| OpenError::BadEndpoint));
    let endpoint = endpoint.transpose()?;
    // Every error of a request repeats the endpoint.
    if endpoint.as_ref().is_some_and(has_login) {
        return Err(OpenError::BadSetting);
    }
    match endpoint.as_ref().map(Url::scheme) {
        // An operator who wrote `http://` has already chosen to go without TLS.
        Some("http") => builder = builder.with_allow_http(true),
        Some("https") => {}
        // Amazon takes a checksum with every write. Another server gets one only if it asks.
        None => builder = builder.with_checksum_algorithm(Checksum::SHA256),
        Some(_) => return Err(OpenError::BadEndpoint),
    }
    if let Some(endpoint) = endpoint {
        let endpoint = endpoint_for(bucket, endpoint, &builder)?;
        builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    }
    // The signature then covers each upload's SHA-256, so the server stores no damaged one.
    let builder = builder.with_bucket_name(bucket).with_unsigned_payload(false);
    check_characters(with_profile(builder, profile)?)
}

/// The library adds the bucket to an endpoint's path, but never to its host. Without the bucket there, a
/// server would take the start of the prefix for it.
fn endpoint_for(
    bucket: &str,
    mut endpoint: Url,
    settings: &AmazonS3Builder,
) -> Result<String, OpenError> {
    if endpoint.query().is_some() || endpoint.fragment().is_some() {
        return Err(OpenError::BadEndpoint);
    }
    let style = settings.get_config_value(&AmazonS3ConfigKey::VirtualHostedStyleRequest);
    if style.is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase())) {
        // A host that begins with the bucket's name may be the bucket's, or the server's.
        let label = format!("{}.", bucket.to_lowercase());
        let server = endpoint.domain().filter(|it| !it.starts_with(&label));
        let host = label + server.ok_or(OpenError::BadVirtualHost)?;
        endpoint.set_host(Some(&host)).map_err(|_| OpenError::BadVirtualHost)?;
    }
    Ok(endpoint.as_str().trim_end_matches('/').into())
}

/// The library panics if it cannot put a setting into a header or a URL.
fn check_characters(builder: AmazonS3Builder) -> Result<AmazonS3Builder, OpenError> {
    use AmazonS3ConfigKey::{AccessKeyId, Bucket, Endpoint, Region, S3Endpoint, Token};
    for key in [AccessKeyId, Token, Endpoint, S3Endpoint, Region, Bucket] {
        let is_allowed = |it: char| match key {
            Region | Bucket => it.is_ascii_alphanumeric() || "-_.".contains(it),
            _ => it.is_ascii_graphic(),
        };
        if builder.get_config_value(&key).is_some_and(|value| !value.chars().all(is_allowed)) {
            return Err(OpenError::BadCharacter(key.as_ref().to_ascii_uppercase()));
        }
    }
    Ok(builder)
}

/// Takes from the profile what no variable gives, in the order of AWS's own tools.
fn with_profile(
    mut builder: AmazonS3Builder,
    profile: AwsProfile,
) -> Result<AmazonS3Builder, OpenError> {
    use AmazonS3ConfigKey::{AccessKeyId, Region, WebIdentityTokenFile};
    let [has_region, has_keys, has_identity] = [Region, AccessKeyId, WebIdentityTokenFile]
        .map(|key| builder.get_config_value(&key).is_some());
    if let Some(region) = profile.region().filter(|_| !has_region) {
        builder = builder.with_region(region);
    }
    if has_keys || has_identity {
        return Ok(builder);
    } else if profile.keys().is_some() {
        return Ok(builder.with_credentials(Arc::new(profile)));
    }
    // The machine's role may be of another account than the operator meant.
    profile.read_all()?;
    profile.chosen.map_or(Ok(builder), |name| Err(OpenError::ProfileWithoutKeys(name)))
}

fn unicode((name, value): (std::ffi::OsString, std::ffi::OsString)) -> Option<(String, String)> {
    name.into_string().ok().zip(value.into_string().ok())
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use kore_s3::{Quirks, S3Server};
    use object_store::ObjectStoreExt;

    use super::*;

    const STALL_TIMEOUT: Duration = Duration::from_secs(120);

    fn open_s3_at(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Arc<dyn ObjectStore>, OpenError> {
        open_with(url, IfMissing::Fail, STALL_TIMEOUT, variables)
    }

    async fn round_trip(store: &dyn ObjectStore) -> object_store::Result<()> {
        let path = "a/b".into();
        store.put(&path, "bytes".into()).await?;
        assert_eq!(store.get(&path).await?.bytes().await?, "bytes");
        let listed: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await?;
        assert_eq!(listed, [path]);
        Ok(())
    }

    #[tokio::test]
    async fn a_directory_is_created_only_on_request() {
        let parent = tempfile::tempdir().unwrap();
        let path = format!("{}/new", parent.path().display());
        assert!(matches!(
            open(&path, IfMissing::Fail, STALL_TIMEOUT),
            Err(OpenError::Directory { .. })
        ));
        round_trip(&open(&path, IfMissing::Create, STALL_TIMEOUT).unwrap()).await.unwrap();
        round_trip(&open(&format!("file://{path}"), IfMissing::Fail, STALL_TIMEOUT).unwrap())
            .await
            .unwrap();
    }

    /// A mount that hangs would hold up any look at the path. A link shows whether there was one.
    #[tokio::test]
    async fn a_directory_that_may_be_missing_is_opened_without_a_look_at_its_path() {
        let [parent, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let link = parent.path().join("link");
        std::os::unix::fs::symlink(&first, &link).unwrap();
        std::fs::create_dir(parent.path().join("beside")).unwrap();
        let path = format!("{}/beside/../link", parent.path().display());
        let store = open(&path, IfMissing::Ignore, STALL_TIMEOUT).unwrap();
        std::fs::remove_file(&link).unwrap();
        std::os::unix::fs::symlink(&second, &link).unwrap();
        round_trip(&store).await.unwrap();
        assert!(second.path().join("a/b").exists());
    }

    #[tokio::test]
    async fn s3_keeps_objects_under_the_prefix_and_checks_credentials() {
        let server = S3Server::start().unwrap();
        let url = server.url("some/prefix");
        round_trip(&open_s3_at(&url, server.variables()).unwrap()).await.unwrap();
        assert!(server.bucket_directory().join("some/prefix/a/b").exists());

        let wrong = server.variables().map(|(name, value)| (name, value + "x"));
        assert!(round_trip(&open_s3_at(&url, wrong).unwrap()).await.is_err());
    }

    #[tokio::test]
    async fn no_variable_moves_a_location_that_names_its_endpoint() {
        let (named, other) = (S3Server::start().unwrap(), S3Server::start().unwrap());
        for (name, value) in [
            ("AWS_ENDPOINT_URL_S3", other.endpoint()),
            ("AWS_ENDPOINT_URL", other.endpoint()),
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true".into()),
        ] {
            let variables = named.variables().into_iter().chain([(name.into(), value)]);
            round_trip(&open_s3_at(&named.url(name), variables).unwrap()).await.unwrap();
            assert!(named.bucket_directory().join(name).join("a/b").exists(), "{name}");
        }
    }

    #[tokio::test]
    async fn either_variable_names_the_endpoint_of_a_location_that_has_none() {
        let server = S3Server::start().unwrap();
        for name in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"] {
            let variables =
                server.variables().into_iter().chain([(name.into(), server.endpoint())]);
            round_trip(&open_s3_at(&format!("s3://kore/{name}"), variables).unwrap())
                .await
                .unwrap();
        }
    }

    /// Where the library is told to send requests. Nothing is sent.
    fn endpoint_of(url: &str, variables: &[(&str, &str)]) -> Result<Option<String>, OpenError> {
        let variables = variables.iter().map(|&(name, value)| (name.into(), value.into()));
        let settings = s3_settings(&Url::parse(url).unwrap(), variables)?;
        let setting = |key| settings.get_config_value(&key);
        Ok(setting(AmazonS3ConfigKey::S3Endpoint).or(setting(AmazonS3ConfigKey::Endpoint)))
    }

    #[test]
    fn a_virtual_hosted_request_names_the_bucket_in_its_host() {
        let of = |server: &str| {
            let query = format!("endpoint={server}&virtual_hosted_style_request=true");
            endpoint_of(&format!("s3://backups/east?{query}"), &[])
        };
        let named = Some("http://backups.s3.test:9000".into());
        assert_eq!(of("http://s3.test:9000/").unwrap(), named);
        let variables = [
            ("AWS_ENDPOINT_URL", "http://s3.test:9000"),
            ("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "Yes"),
        ];
        assert_eq!(endpoint_of("s3://backups/east", &variables).unwrap(), named);
        for server in ["http://127.0.0.1:9000", "http://[::1]", "https://backups.s3.test"] {
            assert!(matches!(of(server), Err(OpenError::BadVirtualHost)), "{server}");
        }
    }

    #[test]
    fn a_profile_names_the_endpoint_unless_the_url_or_a_variable_does() {
        let config = tempfile::NamedTempFile::new().unwrap();
        let text = "\
[default]
endpoint_url = http://general.test
[profile own]
endpoint_url = http://general.test
services = ours
[services ours]
s3 =
  addressing_style = path
  endpoint_url = http://s3.test
sqs =
  endpoint_url = http://sqs.test
[profile amazon]
sqs =
  endpoint_url = http://sqs.test
[profile ignoring]
endpoint_url = http://general.test
ignore_configured_endpoint_urls = true
[profile broken]
services = absent
";
        std::fs::write(&config, text).unwrap();
        let of = |url, variable| {
            let file = ("AWS_CONFIG_FILE", config.path().to_str().unwrap());
            endpoint_of(url, &[file, ("AWS_ACCESS_KEY_ID", "dummy"), variable])
        };
        for (url, variable, host) in [
            ("s3://b", ("AWS_PROFILE", "default"), Some("general")),
            ("s3://b", ("AWS_PROFILE", "own"), Some("s3")),
            ("s3://b", ("AWS_PROFILE", "amazon"), None),
            ("s3://b", ("AWS_PROFILE", "ignoring"), None),
            ("s3://b", ("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true"), None),
            ("s3://b", ("AWS_ENDPOINT_URL", "http://variable.test"), Some("variable")),
            ("s3://b?endpoint=http://url.test", ("AWS_PROFILE", "broken"), Some("url")),
        ] {
            let expected = host.map(|it| format!("http://{it}.test"));
            assert_eq!(of(url, variable).unwrap(), expected, "{variable:?}");
        }
        let broken = of("s3://b", ("AWS_PROFILE", "broken"));
        assert!(matches!(broken, Err(OpenError::MissingServices(_))));
    }

    /// The endpoint that a config file with this text gives the profile. Nothing is sent.
    fn endpoint_in(text: &[u8], profile: &str) -> Result<Option<String>, OpenError> {
        let config = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&config, text).unwrap();
        let file = ("AWS_CONFIG_FILE", config.path().to_str().unwrap());
        endpoint_of("s3://b", &[file, ("AWS_ACCESS_KEY_ID", "dummy"), ("AWS_PROFILE", profile)])
    }

    #[test]
    fn every_spelling_of_a_profile_names_its_endpoint() {
        let named = |&(text, profile): &(&str, &str)| {
            let found = endpoint_in(format!("{text} = http://s3.test").as_bytes(), profile);
            found.is_ok_and(|it| it.as_deref() == Some("http://s3.test"))
        };
        let spellings = [
            ("[profile default]\nendpoint_url", "default"),
            ("[profile  own]\nendpoint_url", "own"),
            ("[profile \"our own\"]\nendpoint_url", "our own"),
            ("[default]\nENDPOINT_URL", "default"),
            ("\u{feff}[profile own]\r\nendpoint_url", "own"),
        ];
        assert_eq!(Vec::from_iter(spellings.into_iter().filter(|it| !named(it))), []);
    }

    #[test]
    fn a_profile_that_cannot_be_read_is_not_taken_for_amazon() {
        for (text, profile, why) in [
            (&b"[default]\nendpoint_url = http://s3.test\n[profile other"[..], "default", "line 3"),
            (b"# \xe9\n[default]\nendpoint_url = http://s3.test", "default", "UTF-8"),
            (b"[profile own]\nendpoint_url = http://s3.test", "onw", "has the profile onw"),
        ] {
            let error = endpoint_in(text, profile).unwrap_err().to_string();
            assert!(error.contains(why), "{error}");
        }
        let home = tempfile::tempdir().unwrap();
        let [home_name, absent] =
            [home.path(), &home.path().join("absent")].map(|it| it.to_str().unwrap().to_owned());
        let (named, at_home) = (("AWS_CONFIG_FILE", &*absent), ("HOME", &*home_name));
        let is_refused = |url, variables: &[_]| {
            endpoint_of(url, variables).is_err_and(|it| it.to_string().contains("cannot read"))
        };
        assert!(is_refused("s3://b", &[named]));
        assert_eq!(endpoint_of("s3://b", &[at_home]).unwrap(), None);

        // The machine's role must not stand in for keys either. A file that is not needed may be wrong.
        std::fs::create_dir(home.path().join(".aws")).unwrap();
        std::fs::write(home.path().join(".aws/credentials"), "[default").unwrap();
        let url = "s3://b?endpoint=http://s3.test";
        assert!(is_refused(url, &[at_home]));
        let keys = ("AWS_ACCESS_KEY_ID", "dummy");
        endpoint_of(url, &[at_home, keys]).unwrap();
        let ignoring = ("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true");
        assert_eq!(endpoint_of("s3://b", &[at_home, keys, ignoring]).unwrap(), None);
    }

    #[tokio::test]
    async fn a_conditional_write_is_repeated_after_a_conflict() {
        let server = S3Server::start().unwrap();
        let store = open_s3_at(&server.url("prefix"), server.variables()).unwrap();
        for code in ["ConditionalRequestConflict", "OperationAborted"] {
            let (path, mode) = (code.into(), object_store::PutMode::Create);
            let create = async || store.put_opts(&path, "bytes".into(), mode.clone().into()).await;
            server.answer_next(409, &format!("<Error><Code>{code}</Code></Error>"));
            create().await.unwrap();
            assert!(matches!(create().await, Err(object_store::Error::AlreadyExists { .. })));
        }
    }

    #[test]
    fn a_location_that_does_not_clearly_name_one_server_is_refused() {
        let server = S3Server::start().unwrap();
        let (url, endpoint) = (server.url("prefix"), server.endpoint());
        for url in [
            "s3://kore?endpoint=".into(),
            "s3://kore?endpoint=localhost:9000".into(),
            format!("s3://localhost:9000/kore?endpoint={endpoint}"),
            format!("{url}&endpoint={endpoint}"),
            url.replace('?', "#"),
            url.replacen("//", "/", 1),
        ] {
            let opened = open_s3_at(&url, server.variables());
            use OpenError::{BadEndpoint, BadSetting, BadUrl};
            assert!(matches!(opened, Err(BadEndpoint | BadSetting | BadUrl)), "{url}");
        }
    }

    #[tokio::test]
    async fn a_request_is_tried_again_until_the_stall_timeout() {
        let server = S3Server::start().unwrap();
        let url = server.url("prefix");
        // The library gives up after ten retries by default.
        server.refuse_next(12);
        round_trip(&open_s3_at(&url, server.variables()).unwrap()).await.unwrap();

        server.refuse_next(usize::MAX);
        let short = Duration::from_millis(200);
        let store = open_with(&url, IfMissing::Fail, short, server.variables()).unwrap();
        assert!(round_trip(&store).await.unwrap_err().to_string().contains("503"));
    }

    #[tokio::test]
    async fn a_key_that_is_no_path_is_left_out_of_a_listing() {
        let server = S3Server::start().unwrap();
        server.set_quirks(Quirks {
            stray_keys: vec!["prefix//stray".into(), "prefix/../x".into()],
            ..Quirks::default()
        });
        let store = open_s3_at(&server.url("prefix"), server.variables()).unwrap();
        round_trip(&store).await.unwrap();
        store.list_with_delimiter(None).await.unwrap();
    }

    #[tokio::test]
    async fn a_403_for_a_missing_key_counts_as_not_found_only_if_a_listing_agrees() {
        let server = S3Server::start().unwrap();
        let store = open_s3_at(&server.url("prefix"), server.variables()).unwrap();
        let head = async || store.head(&"a/missing".into()).await.unwrap_err();
        let quirks = Quirks { hides_missing_keys: true, ..Quirks::default() };
        server.set_quirks(quirks.clone());
        assert!(matches!(head().await, object_store::Error::NotFound { .. }));
        server.set_quirks(Quirks { denies_listing: true, ..quirks });
        assert!(head().await.to_string().contains("s3:ListBucket"));
    }

    #[tokio::test]
    async fn keys_come_from_the_chosen_profile_as_its_file_changes() {
        let (server, home) = (S3Server::start().unwrap(), tempfile::tempdir().unwrap());
        let [(_, id), (_, secret)] = server.variables();
        std::fs::create_dir(home.path().join(".aws")).unwrap();
        let write = |secret: &str| {
            let text =
                format!("[kore]\naws_access_key_id = {id}\naws_secret_access_key={secret}\n");
            std::fs::write(home.path().join(".aws/credentials"), text).unwrap();
        };
        let open = |profile: &str| {
            let variables = [
                ("HOME", home.path().display().to_string()),
                ("AWS_PROFILE", profile.into()),
                // Whatever goes wrong, no request leaves for the machine's role.
                ("AWS_METADATA_ENDPOINT", server.endpoint()),
            ];
            open_s3_at(&server.url("prefix"), variables.map(|(name, value)| (name.into(), value)))
        };
        write("an-old-secret");
        let store = open("kore").unwrap();
        assert!(round_trip(&store).await.is_err());
        write(&secret);
        round_trip(&store).await.unwrap();
        assert!(matches!(open("other"), Err(OpenError::ProfileWithoutKeys(_))));
    }

    #[test]
    fn a_url_with_a_secret_or_another_scheme_is_refused() {
        for url in ["s3://b?secret_access_key=hush", "s3://me:hush@b", "ftp://hush/b", "s3:///hush"]
        {
            let message =
                open_s3_at(url, S3Server::start().unwrap().variables()).unwrap_err().to_string();
            assert!(!message.contains("hush"), "{message}");
        }
    }
}
