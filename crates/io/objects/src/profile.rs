//! Keys, a region and an endpoint from `~/.aws/credentials` and `~/.aws/config`, which `object_store` does not read.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

use crate::OpenError;

/// The profile that the environment selects. Its files are read at each request, so a running node
/// follows a rotation of its keys.
#[derive(Debug)]
pub struct AwsProfile {
    /// The name in `AWS_PROFILE`.
    pub chosen: Option<String>,
    files: Vec<ProfileFile>,
    /// What `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` says.
    ignores_endpoints: Option<String>,
    /// The keys that it last had. A file that is being rewritten has none.
    last_keys: Mutex<Option<Arc<AwsCredential>>>,
}

#[derive(Debug)]
struct ProfileFile {
    path: PathBuf,
    /// A variable has named it, so it must exist.
    is_named: bool,
    /// The profile's section in it.
    section: String,
}

/// A file's settings, by section and then by key.
type Sections = BTreeMap<String, BTreeMap<String, String>>;

impl AwsProfile {
    pub fn new(variables: &BTreeMap<String, String>) -> Self {
        let chosen = variables.get("AWS_PROFILE").cloned();
        let name = chosen.as_deref().unwrap_or("default");
        let in_config = if name == "default" { name.into() } else { format!("profile {name}") };
        let file = |variable: &str, usual: &str, section: String| {
            let in_home = || Some(PathBuf::from(variables.get("HOME")?).join(".aws").join(usual));
            let named = variables.get(variable).map(PathBuf::from);
            Some(ProfileFile { is_named: named.is_some(), path: named.or_else(in_home)?, section })
        };
        let files = [
            file("AWS_SHARED_CREDENTIALS_FILE", "credentials", name.into()),
            file("AWS_CONFIG_FILE", "config", in_config),
        ];
        Self {
            files: files.into_iter().flatten().collect(),
            chosen,
            ignores_endpoints: variables.get("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS").cloned(),
            last_keys: Mutex::default(),
        }
    }

    pub fn region(&self) -> Option<String> {
        self.find(|section| section("region"))
    }

    /// S3's own `endpoint_url` among the profile's `services`, or else the profile's general one. It fails
    /// if it cannot tell, because no endpoint means Amazon.
    pub fn endpoint(&self) -> Result<Option<String>, OpenError> {
        let is_true = |it: &String| it.eq_ignore_ascii_case("true");
        if self.ignores_endpoints.as_ref().is_some_and(is_true) {
            return Ok(None);
        }
        let files = self.read_all()?;
        let own = self.files.iter().zip(&files).filter_map(|(file, all)| all.get(&file.section));
        if let Some(name) = self.chosen.clone().filter(|_| own.clone().next().is_none()) {
            return Err(OpenError::MissingProfile(name));
        }
        let setting = |key: &str| own.clone().find_map(|it| first_word(it.get(key)?));
        let ignores = setting("ignore_configured_endpoint_urls");
        if self.ignores_endpoints.is_none() && ignores.as_ref().is_some_and(is_true) {
            return Ok(None);
        }
        let mut of_s3 = None;
        if let Some(services) = setting("services") {
            let section = files.iter().find_map(|it| it.get(&format!("services {services}")));
            of_s3 = section.ok_or(OpenError::MissingServices(services))?.get("s3");
        }
        let lines = of_s3.iter().flat_map(|it| it.lines()).filter_map(|it| it.split_once('='));
        let mut urls = lines.filter(|(key, _)| key.trim() == "endpoint_url");
        Ok(urls.find_map(|(_, url)| first_word(url)).or_else(|| setting("endpoint_url")))
    }

    pub fn keys(&self) -> Option<AwsCredential> {
        self.find(|section| {
            Some(AwsCredential {
                key_id: section("aws_access_key_id")?,
                secret_key: section("aws_secret_access_key")?,
                token: section("aws_session_token"),
            })
        })
    }

    /// Fails if any of the files cannot be read.
    pub fn read_all(&self) -> Result<Vec<Sections>, OpenError> {
        let unreadable = |it: &ProfileFile, why| OpenError::AwsFile { path: it.path.clone(), why };
        self.files.iter().map(|it| it.read(true).map_err(|why| unreadable(it, why))).collect()
    }

    fn find<T>(&self, read: impl Fn(&dyn Fn(&str) -> Option<String>) -> Option<T>) -> Option<T> {
        self.files.iter().find_map(|file| {
            let section = file.read(false).ok()?.remove(&file.section)?;
            read(&|key| first_word(section.get(key)?))
        })
    }
}

impl ProfileFile {
    /// With `nests`, indented lines belong to the key above them, as each service's settings do.
    fn read(&self, nests: bool) -> Result<Sections, String> {
        // A service may have no home, or one that it must not enter.
        if !self.is_named && !self.path.exists() {
            return Ok(Sections::new());
        }
        let text = std::fs::read_to_string(&self.path).map_err(|it| it.to_string())?;
        let (mut ini, mut sections) = (Ini::new_cs(), Sections::new());
        // A secret may have `#` or `;`, so only a space begins a comment after it.
        ini.set_inline_comment_symbols(Some(&[]));
        ini.set_multiline(nests);
        for (name, settings) in ini.read(text.trim_start_matches('\u{feff}').into())? {
            // AWS's tools take other spellings of a section or a key too.
            let name = Vec::from_iter(name.replace(['"', '\''], "").split_whitespace()).join(" ");
            let name = if name == "profile default" { "default".into() } else { name };
            let settings = settings.into_iter().filter_map(|it| Some((it.0.to_lowercase(), it.1?)));
            sections.entry(name).or_default().extend(settings);
        }
        Ok(sections)
    }
}

fn first_word(value: &str) -> Option<String> {
    value.split_whitespace().next().filter(|it| !it.contains(char::is_control)).map(Into::into)
}

#[async_trait::async_trait]
impl CredentialProvider for AwsProfile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let source = "the AWS profile no longer has keys";
        let (keys, mut last) = (self.keys(), self.last_keys.lock().expect("none panics"));
        *last = keys.map(Arc::new).or(last.take());
        last.clone()
            .ok_or_else(|| object_store::Error::Generic { store: "S3", source: source.into() })
    }
}
