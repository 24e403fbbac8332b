//! Keys and a region from `~/.aws/credentials` and `~/.aws/config`, which `object_store` does not read.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use configparser::ini::Ini;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

/// The profile that the environment selects. Its files are read at each request, so a running node
/// follows a rotation of its keys.
#[derive(Debug)]
pub struct AwsProfile {
    /// The name in `AWS_PROFILE`.
    pub chosen: Option<String>,
    /// Each file, with the profile's section in it.
    sections: Vec<(PathBuf, String)>,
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
            last_keys: Mutex::default(),
        }
    }

    pub fn region(&self) -> Option<String> {
        self.find(|section| section("region"))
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
            let mut ini = Ini::new_cs();
            // A secret may have `#` or `;`, so only a space begins a comment after it.
            ini.set_inline_comment_symbols(Some(&[]));
            ini.load(file).ok()?;
            read(&|key| {
                let value = ini.get(name, key)?.split_whitespace().next()?.to_owned();
                (!value.contains(char::is_control)).then_some(value)
            })
        })
    }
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
