//! Keys, a region and an endpoint from `~/.aws/credentials` and `~/.aws/config`, which `object_store` does not read.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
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
    /// Each file, with the profile's section in it.
    sections: Vec<(PathBuf, String)>,
    /// What `AWS_IGNORE_CONFIGURED_ENDPOINT_URLS` says.
    ignores_endpoints: Option<String>,
    /// The keys that it last had. A file that is being rewritten has none.
    last_keys: Mutex<Option<Arc<AwsCredential>>>,
}

impl AwsProfile {
    pub fn new(variables: &BTreeMap<String, String>) -> Self {
        let chosen = variables.get("AWS_PROFILE").cloned();
        let name = chosen.as_deref().unwrap_or("default");
        let in_config = if name == "default" { name.into() } else { format!("profile {name}") };
        let file = |variable: &str, usual: &str| {
            let in_home = || Some(PathBuf::from(variables.get("HOME")?).join(".aws").join(usual));
            variables.get(variable).map(PathBuf::from).or_else(in_home)
        };
        let sections = [
            file("AWS_SHARED_CREDENTIALS_FILE", "credentials").zip(Some(name.to_owned())),
            file("AWS_CONFIG_FILE", "config").zip(Some(in_config)),
        ];
        Self {
            sections: sections.into_iter().flatten().collect(),
            chosen,
            ignores_endpoints: variables.get("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS").cloned(),
            last_keys: Mutex::default(),
        }
    }

    pub fn region(&self) -> Option<String> {
        self.find(|section| section("region"))
    }

    /// S3's own `endpoint_url` among the profile's `services`, or else the profile's general one.
    pub fn endpoint(&self) -> Result<Option<String>, OpenError> {
        let files = self.sections.iter().filter_map(|(file, name)| Some((load(file, true)?, name)));
        let files = Vec::from_iter(files);
        let setting = |key| files.iter().find_map(|(ini, name)| first_word(&ini.get(name, key)?));
        let ignores = self.ignores_endpoints.clone();
        let ignores = ignores.or_else(|| setting("ignore_configured_endpoint_urls"));
        if ignores.is_some_and(|it| it.eq_ignore_ascii_case("true")) {
            return Ok(None);
        }
        let mut of_s3 = None;
        if let Some(services) = setting("services") {
            let section = format!("services {services}");
            let file = files.iter().find(|(ini, _)| ini.sections().contains(&section));
            of_s3 = file.ok_or(OpenError::MissingServices(services))?.0.get(&section, "s3");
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

    fn find<T>(&self, read: impl Fn(&dyn Fn(&str) -> Option<String>) -> Option<T>) -> Option<T> {
        let mut sections = self.sections.iter();
        sections.find_map(|(file, name)| {
            let ini = load(file, false)?;
            read(&|key| first_word(&ini.get(name, key)?))
        })
    }
}

/// With `nests`, indented lines belong to the key above them, as each service's settings do.
fn load(file: &Path, nests: bool) -> Option<Ini> {
    let mut ini = Ini::new_cs();
    // A secret may have `#` or `;`, so only a space begins a comment after it.
    ini.set_inline_comment_symbols(Some(&[]));
    ini.set_multiline(nests);
    ini.load(file).ok().map(|_| ini)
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
